# 1262. A budget for fetches while processors are short

Replaces the two queues of deferred fetches ([199](199-a-crowd-on-eight-cores.md), [616](616-a-crowd-comes-back-in-a-lull.md)), and closes both crowds of K20.

**The problem.** While processors were short, all seats shared one queue that let a fetch through every so often. That had two faults.

- Three crowding members took three quarters of it, and the rest was less than the log grew by. So an honest seat never caught up.
- The queue was lifted whenever the log had not grown for two seconds, in case a quorum was waiting. A lull looks the same, so the crowd then filled every link.

**The change.** Each member has a budget of its own, of [the same kind](1260-streams-and-budgets.md) as those for reading. It follows the log: all the servers together give a member four times what is committed, which is what catching up needs, and all
that a crowd can get. It is lifted only when nothing commits, and empty blocks do commit in a lull. A fetch that the budget cannot pay for is not queued, since its sender has other servers.

Each server first gave an equal part. That is too little if 49 of 54 seats serve nothing, as in one of the tests, so a server gives the part of its stake if that is more.

A fetch is charged a full page when it is let in, and gets back what it did not cost. If it were charged only when answered, a member could have ten pages for each key let in on an empty budget.

| Ten validators on four slow cores, of which three crowd | Before | With streams alone | With this too |
|---|---|---|---|
| The longest wait after a lull; the limit is 5 s | 10 s | Over 5 s | 1.7, 1.7, 2.0 and 2.3 s, in four seeds |
| Until a restarted seat votes, under 12,000 a second; the limit is 15 s | Never | Over 15 s | 4.6 s, and 2.5 with no crowd |

**Cost.** Byzantine leaders that commit an empty block every two seconds now keep a needed seat on its budget, where before they had to commit an entry. A seat that fetches a state on a starved network
that has just gone idle has its budget for up to 30 s, where it was 2. A newcomer has none, as before, so a Byzantine one can still take a server's whole rate.

**Kept.** The block server's replies out of turn solve another problem: a light seat that the quorum needs, at a server that has processors enough. A budget that follows commits gives it nothing in the stall that it must end.

## What is left of K20

Both cases are censors that also forward useless requests, on a host that is 99.6% busy without the flood.

**Large requests** hold a transfer for 7.8 to 8.4 s in four seeds, where the allowance had 9. As a bound on any fix in the leader's queue, the leader was made to drop them as they arrived, which still gave 4.9 to 6.6 s.
The threads for peers take 100 µs for each transfer, against 23 with no flood. That includes the liars' own sending, and their reading of one another, on the same cores.

**Small forgeries** hold one for 15 s, where it was 17. One forgery makes a worker check its whole job singly. No honest node forwards one, so shutting the forger out was built and tried, one run each:

| | 200 forgeries in a message | One |
|---|---|---|
| Nothing is done | 15.4 s | 4.7 s |
| The forger is banned for a second, as for any false message | 9.4 s | 1.7 s |
| What it forwards is ignored for ten minutes | 7.2 s | 5.0 s |
| Nothing is done, and the junk has true signatures of a client that does not exist | 5.0 s | |

**Wrong guess:** that the forgeries' cost was the whole cause. Each leader's first term is still spoiled, that counts as a backlog, and terms then last 1.4 s, the censors' too. A host with nothing to spare takes seconds to work that off.
The last column shows that it is near the limit with next to no flood.

It was not kept. It does not meet the limit, and the scenarios in `sieges` and `slow_checks` load a leader with forgeries, so they would have passed without testing anything. It is worth taking up once they use true signatures.
The code is in 9a51baf1. [2301](2301-attempts-at-four-stalls.md) has a later attempt.

## O8 is not a matter of links

Its test has 62,000 transfers on one core that is eight times slower than the table of costs. The threads for peers take 5% of that core, and the longest wait is 55 s with streams, against 52 before.
By that table a transfer needs about 57 µs at the least: 16 at the API, 6 to be admitted and proved, five checks of its signature, and four executions. That is 28 s before any block, vote or read, against a limit of 30.
The other half is small batches, blocks, and 30,000 calls that the client sent again. Only a cheaper transfer can close it.
