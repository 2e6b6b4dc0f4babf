# 3081. Clients and their sites

## The problems

1. The lab let a client reach any site at once, and all its clients judged validators together. So the leader's site drew up to 85% of the calls ([2930](2930-the-calm-tail-is-gathering.md)), and the median was flattered.
2. A client whose home had failed picked any other endpoint, so two in three then paid a round trip on every call.
3. Among 150 validators on noisy hosts, the clients of one starved entry node waited 2.5 s.

## The lab's links

A client's token and certificate go with its endpoint's URL, so the lab cannot give it another. We could have put the proxy in front of every API port, but the home link would then cost two more system calls for each message.
`Network::routed` instead gives clients the same trust, other addresses to dial, and their own record of each validator. The lab has one for each site.

## A straggler is judged by where the client is

2930 proposed to compare a validator only with those at its own site. A client does not know validators' sites, and a slow node that could name its own would name one that nobody shares.
It does not need to. Its latencies include the way to each validator, and one at the leader's site is ahead by no more than that way. The draw came from the lab, whose clients were at every site at once.

One case remains. A program that is far from its home, and also uses a validator at the leader's site, gains 80 ms by going there and does so, unless that validator is congested.

## Near endpoints first

Every client polls its endpoints, each on a new connection. The quickest such poll is a few round trips, and one of over 60 ms marks the endpoint as far. Those come after the near ones. One that has not been polled counts as near.

## An entry node that falls behind

By reading, there were three gaps.

| Gap | Now |
|---|---|
| A detour went only to a validator that the process already used | It also goes to one whose poll takes less than the lag, provided that some other validator answers within 500 ms. In an overload none does |
| Only the first endpoint could straggle. A client that had left its home stayed with any other | The first that is sound can |
| A node that answered in order counted as a queue that moves, and kept its calls for 3 s or more | If there is a detour, they go there after 500 ms, or after the usual latency if that is longer |

In the policy's tests, a home that answers at 30% or 70% of the rate holds no call for over 1.2 s. With the usual timeout for the calls in flight it was 1.6 s, since the straggler's own latencies had widened that.
The rule has not been run on a starved host.

A process with one home has nothing to compare it with, and stays. If it went by its own past, every slow second of the network would move every client. The node would have to say that it is behind, which is not built.

## When a node dies

Seven deployed validators at three sites settled 60,000 a second on a busy machine. One with a tenth of the load was then stopped. The longest wait was 733 ms after SIGKILL, and 1,061 ms after SIGSTOP.

**At the machine's limit, the target of 2 s is missed.** Five deployed validators were offered 150,000 a second on a quiet 32-core EPYC without IFMA, which is about all that it can settle.
Validator 2 was stopped. It is alone in its site and has a third of the clients, so they all had to move 80 ms away. "Before" has the lab's links and near endpoints, and lacks this entry's rule for stragglers, 3080 and 3082.

| The longest wait, ms | Before | After |
|---|---|---|
| SIGKILL | 8,154, 5,679, 2,053 | 1,793, 2,381, 1,916 |
| SIGSTOP | 5,243, 4,037, 3,697 | 6,945, 2,635, 9,095 |

In the three worst runs, the leader's checks held requests back for over 90% of the time, and the rate fell to between 72,000 and 109,000. That was not traced, so we do not know that the clients' resends had no part in it.
The lab failed the first run with SIGSTOP before the change, and its reason was not kept.

## Shorter waits at admission lost

Among 150 validators, a transfer spends 19 ms at its entry node. It waits for up to a third of the pace for its check, and then for the next vote. Commit 923b3992 can shorten both.
This is one simulated run each, of 100 validators at 10,000 a second on noisy hosts. It showed too little for the added jobs and packets.

| | p50 | p99 |
|---|---|---|
| As it is | 209 | 257 |
| Checks a twelfth of the pace apart | 208 | 249 |
| Forwards half a pace apart | 209 | 298 |
| Both | 210 | 263 |
