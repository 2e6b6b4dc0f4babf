# 089. Overlapping the handover

**Problem.** A transfer that just misses a close takes eight long hops: one to the leader, three until the close commits, one for the
checkpoint, and three in the new epoch. Its wait was longer than those hops explain, and it grew with the load.

A trace of the simulator showed why. For the four hops of the handover, links and processors stood idle. Then the new leader had to check,
encode and spread all that had piled up, and every voter had to rebuild and verify it before the first vote. The checkpoint's shares
already take one hop, from everyone to everyone.

| Option | |
|---|---|
| Sign the checkpoint with the confirmation, or the first header with the checkpoint | Each saves a hop, and changes a rule of the handover. Not built |
| Forward to the next leader once the close is executed | Saves only that leader's check. Not built |
| The next leader spreads drafts, without headers | Needs a second kind of shard, a signature on it, and agreement on who leads next before the close commits. Not built |
| **The old leader goes on proposing, and the new one repeats its payloads** | Blocks after the close were valid already, and change nothing. They are spread, bounded and verified as any others are |

**Choice.** Every node keeps the payloads of the blocks from the close on, up to 4 MiB. A payload's validity depends on its bytes alone, so
this is a cache and no rule changes. The new leader proposes them whole, with each header sent ahead to everyone. The shards follow all the same,
or a Byzantine leader could show a payload to its successor alone and so make that one's view wait for fetches. At worst such a leader
makes its successor propose 4 MiB of requests that the ledger skips, once in an epoch.

Blocks after the close are a hop apart, because the new leader proposes them all at once and each costs a QC.

Three sites 80 ms apart, with a close, in `epochal-sim load`. Three seeds each, in ms, with terms of a second.

| | Before | After |
|---|---|---|
| 12 validators of two slow cores, 30,000 a second: longest latency | 597, 583, 620 | 459, 499, 483 |
| 12 validators of two slower cores and 60 Mbit/s, 4,000 a second: longest latency | 536, 546, 504 | 471, 490, 442 |
| The same: worst-window p99 | 421, 427, 371 | 390, 407, 364 |
| 9 validators, 1,000 a second: longest latency | 366, 361, 367 | 328, 318, 323 |
| The same: worst-window p99 | 272, 270, 270 | 265, 260, 268 |

The first row is the scenario `the_requests_that_miss_a_close_are_spread_during_the_handover`.

Three smaller things were found on the way, and were not measured apart.

- Collectors asked only the seated validators for votes. So for up to a second of the new epoch, newcomers voted only to the leader.
- Answers to the roll call came first in a block, so every transfer in the closing block missed the close. They now come last.
- The next committee's keys are now decompressed while the shares travel.

**Wrong guess.** That the handover sets the worst window at full scale. It did in one run of three that we looked at again. In the other two the
worst ten seconds began after the close or long before it, and had single seconds whose median was half as long again as usual. Those look like
slow machines leading, which [short terms](090-short-terms.md) are for.
