# 020. The audit: ask single nodes, and doubt the tests that were changed

**Problem.** The code and its checkers had the same authors, and several tests had been changed after they failed.

**Choice.** `bench/audit` draws its own workloads and faults, and judges the clients' records with a checker of its own.
The SDK hides a bad answer by going elsewhere, so probes also ask each node directly. Only they found the first failure.
[docs/internals/assurance.md](../docs/internals/assurance.md) has the latest results.

**Found.** Each fix has a test that was seen to fail without it.

1. *A restarted node answered a read older than a receipt* (seed 6 of the first 24). A leader gave receipts, and everyone
   was killed before its commit certificate was on a disk. The reports of a quorum then proved only the commit before.
   Nothing was lost, but the node could have said that a saved request had no entry. A quorum does hold the QC beneath any
   receipt, so reads now wait until the reported high QC's height is committed. Votes cannot wait for that, as it takes votes.
2. *A copier behind nine silent peers had not finished after 30 s,* and a bare quorum needed it. It asked them in turn, and
   took each silence for a slow link, so every wait was a quarter longer. Now a peer that has never helped does not
   lengthen the wait, and after a silence the last helpful peer is asked. Staying with that peer would let a liar stall it.
3. *The SDK resent at once whatever was told `NO_QUORUM`.* Such requests now wait for a receipt or a scout's turn.
4. *With two endpoints, calls that had asked both used up the scouts' turns,* so the others never tried the second.

**The changed tests.**

| Change | Verdict |
|---|---|
| A copy may fetch the changed pages and 2%, not a quarter of the state | Right. 55% of the pages had changed, and it fetched 53% |
| Requests held behind `BUSY`, or never sent, are no silent drop | Right. They still fail the run, as unresolved |
| A start may find no state if a page is bad | Right, but one good start in eight passed it. It now names the pages that must survive |
| The node's tests pick ports below the outgoing range | Right. No assertion changed |
| An oversized body gets the node's message, not 413 | Right by `api.md`, but it no longer checked the status. It does again |
| The SDK's stall test counts scouts | Stricter, and fails without its rule. It also failed 11 times in 12 on busy cores, which was failure 4; now 0 in 12 |
| Five seeds for determinism; twins crash at `FoundEvidence`; the checker sees commits before a crash, and judges evictions | All stricter |
| The setup of the test of a receipt read as a copy begins | Right. It catches its planted bug |
| Simulated clients mostly retry where they were last answered | Easier, but needed: among ten silent machines in twelve, 30 blind tries all miss once in 240. Without it 2,999 of 3,000 seeds passed; the other was failure 2 |

**Three sightings from an overloaded machine.**
- *9.3 s without a commit, after 2 s without a quorum* (journal 016). It did not recur, with 7 validators and their clients
  on two cores at 2,000 a second. That rate is a fifth of the original's, so it stays unexplained. Fix 3 made no measurable
  difference there: 51,130 and 52,108 retries before, 91,271 and 44,585 after, at load averages of 77 to 124. Most were of
  connections to dead nodes. The run with 91,271 settled a tenth of its load for 4 s with five validators up; we do not know why.
- *A page of the log waited 30 s behind receipt look-ups.* 6e9fc72 had since put pages first in each batch, and a test now
  holds it to that. 4,096 look-ups took 1.1 s on busy cores.
- *A copier waits 8 s for a lost trail.* Since 937d5b9 it waits as long as its pass has run, from 2 to 8 s. Left as it is:
  one liar can say that the trail is gone, and should not be able to restart a long pass cheaply.

**Wrong guess.** The audit's first three runs failed because it spelt `retry_after_ms` in camel case. They were run again.

## The second check, after the last changes

Someone else read the late changes to pacing, holding, replay and the SDK, and ran the liars and the audit again.
Each fix has a test that was seen to fail without it.

5. *One leader could keep its turn for 5.5 s* (by reading, then in the simulator). Since 2551168 voters allow for the
   rounds that they measure, and the leader decides how long those take. The `slow` lie missed it: its delay is a fixed
   share of `timeout_ms`, so it fell from 600 ms to 320 with bda710f. Slow rounds now add at most 2.2 s to a turn.
6. *One transfer waited 5.3 s under `answer-and-vanish`* (c26bb01, load average over 100). Clients went back to liars that
   they had shunned, just after the liars gave receipts for requests that others had settled. Such a receipt now redeems
   nobody. The run after the fix had 2.8 s, on a machine that was less busy, so it does not show how much the fix helped.

| Change to `attackers.rs` | Verdict |
|---|---|
| The newcomer is started | Right. Unstarted, it is never ready, even with no liar |
| A larger state for `corrupt-chunks` | Right. With the small one the test fails with "nobody lied" |
| The late QC comes from a distance | Stricter, and the old case was kept. But it passed without its fix, because the first liar handed over to the second. It now tries one liar alone too, and fails without the fix |

## The third check, after confirmations and deferred writes

A third reader went through all that had changed since 35d48ea in signing, committing, recovery, storage and verification.

7. *A start that was cut short could cost the state* (by reading, then in a test). With a cache large enough not to defer,
   a start redoes every band from the oldest mark, in passes, and an early pass takes words back to old values. After a
   crash there, a start with the old cache believed the bands' marks, missed the logged root, and gave the state up. The
   marks are now lowered first (ad9d501).

*The record can be ahead of the log*, since a confirmation syncs only the record. dda8619 had already mended the one place
that assumed otherwise, and the harm was worse than the stall that it was written for. Without it, a quorum that comes back
by degrees after a power loss waits for entries, hears that a blocking set lacks them, and gives up its states. With it,
those who voted for the highest sealed block never replay, and every quorum has an honest one. 2,500 seeds of that script
passed, and 60 are kept.

| Change to a script | Verdict |
|---|---|
| The filter in `confirmations_alone_save_transfers_and_close_an_epoch` | As strict as it claims. No ordinary QC commits an entry first; it fails with confirmations off, with them lost, and with them lost only from the close on |
| A set-up assertion in `a_copier_tells_its_servers_of_the_commit_that_it_needs_from_them` was moved earlier | As strict. Without its fix the script still fails, at its last step |

## The fourth check, after ages, redo in memory and slow leaders

A fourth reader went through all that had changed since 361339e. It found no way to fork the log or lose data, and two delays.

8. *A deep flood stood in front of other clients* (by reading, then in a unit test). A false age passes the test of congestion, so
   one client could keep 16,384 requests in a node's queue, and others were put ahead of only the last 0.8 s of them. Beside a flood,
   turns now count from the front (4f8bcb4). Four real validators drain too fast to show much: on two cores the other client's
   longest wait was 2.7 s before and 2.1 s after, in one run each.
9. *One censor held a transfer for 7.4 s* (by reading, then in the simulator), if all had just stalled for 1.5 s. Otherwise it
   was 1.8 s. Each voter excused three rounds of five times its own delay. That round is now at most a second until views fail
   (6d16e04). In [the starved run](038-starvation.md), eight times each, the longest gap was 0.5 to 4.7 s before. After, it was
   0.4 to 3.1 s, and once 9.3 s.

| Change to a test | Verdict |
|---|---|
| The leader that grows ever slower must last 1.5 to 2.5 s, where it was 3 to 4.5 | Stricter. The attack is the same, and the lower bound only shows that it bites |
| Another client follows 32 of a flood's requests, where it followed one | Looser, as requests left in runs. The runs were taken out, and the test is as it was |
| One commit no longer undoes a back-off, and a refused window stays wary for longer | The rules changed, and the tests are as exact |
| The soak counts clients' connections apart from other files | It had no rule for flatness before, and its workload is the same |

## The fifth check, after the line and the stream of reads

A fifth reader went through all that had changed since bf04b21, and added `bench/audit --overload`. It found no way to fork the log,
lose data or give a wrong answer.

10. *One connection could put 65,600 reads on the thread that votes* (by reading, then on real processes). HTTP/2 had held single
    calls to 256, and a stream counts as one. Under such a flood at each of four nodes, another client's longest wait was 296 to
    390 ms in three runs. With the bound restored (942a844) it was 75 to 88. Not reading the stream beyond 256 was rejected on paper:
    unread calls would use up the connection's window, which its submissions share.
11. *Five calls ended with "no validator answered" after 55 s* (overload seed 958). They were due just as a validator was killed. A call
    that enters a fresh stream before its first refusal can then stay unsent behind older ones, and never hears one itself. A test
    showed that for 21,122 of 30,000 calls. Marking only those still unsent at their deadline left about 15, which were sent in the last
    instant. A call now counts as refused if others on its stream were while it waited (24e414b).
12. *A client's oldest calls crawled for a minute* (the same seed). The likely cause: a fresh stream takes a whole backlog, its window
    then shrinks to a few, and calls do not leave a validator that is busy and serving. Putting them back in line might cure it. Not fixed.

The overload was sized on a guess, and is more than some seeds can settle before their clients give up. It was left as it is.

Thirteen faults were planted in the line, the runs and the stream of balances, and their tests caught eleven. The line could call the
youngest first, or keep the place of one who had left. Nothing tested that large blocks are confirmed. Each now has a test.

| Change to a test | Verdict |
|---|---|
| e9323b8: `rebased` begins and finishes a copy, where it called `Store::rebase` | As strict, and truer. No assertion changed, and it now takes the path that a node takes |
| 7da4f4b: `Trust::from_digest` and its test are gone | Sound. Nothing that ships called it. The check that does ship is in `Network::discover`, and `a_recent_digest_overrules_a_rival_history` fails without it |

## The sixth check

A sixth reader went through all that had changed since 05c2836: [shed pages](044-shedding-pages.md), [the backlog that turns back](045-turning-back.md)
and [the allocator](043-the-allocator.md). It then read signing, committing, closing, recovery and verification again. It found no way to fork the log,
lose a transfer or stall. The five overloads that had failed now pass, unchanged.

No seed sheds pages whose writes are not deferred, so some were run with a cache of 20 MiB in place of 4. One of those failed.

13. *Two checkpoints for epoch 1, and reads at position 0 after 448,588 entries* (overload seed 1440). The fault was the audit's. The lab gives up
    its ports before it judges a run, and the probes went on until it had. Another run took the ports in that second: the rival checkpoint came with
    another network's id. A probe now looks for its node's home before each connection, and the lab removes the homes first (ea7f9a8). Against a
    stand-in server, the old probes took 85 answers from a stranger and the new took none; both followed a restart. No check was changed.

Three faults were planted in the turning back and in what excuses a silent call, and the SDK's tests caught each.

| Change to a test | Verdict |
|---|---|
| The state's model test holds a flush's hashes against the file, where it hashed the flush's pages | Stricter. It now sees what was written, and it also tears flushes, serves chunks and reopens |
| Congestion takes 30,000 dirty pages, where it took 2,000 | The rule changed, and the assertions are the same |
| Blocks that keep to their room may leave 1 MiB of whole pages, where it was 10 | Stricter. Shed pages are bounded too, and all the room must come back, where half did |
| A probe stops once its node's home is gone (ea7f9a8; checked by a reader who did not write it) | As strict, and the diagnosis holds. Of seed 1440's 8,872 answers, the last 20 came after the lab had stopped its nodes, which logged no further start; the five that name a network name another. Without those 20 the same record passes every check, and every planted error is caught. No kill, wipe or restore removes the file that a probe looks for, and the lab holds its ports until the homes are gone |

One cost was seen by reading, and left. A call that one validator turns back also gives up its attempts at the others. It then lines up
again, so it can lose time but not its entry.
