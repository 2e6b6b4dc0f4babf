# 1099. A header goes ahead of every carried block

**Problem.** With the cosigner, `the_requests_that_miss_a_close_are_spread_during_the_handover` read 525 ms against its limit of 520. The first release read up to 520 with other seeds, so there had been no slack.

**Cause.** A trace showed that the new epoch's first two blocks were small enough to be sent whole, and only a block in shards had [its header sent ahead](089-overlapping-the-handover.md). So voters that
already held those payloads waited for a second copy, which the leader's link took 15 ms a block to send, and every later block waited behind them.

**Choice.** The leader sends the header ahead of every carried payload. That deletes a condition, and changes no rule or limit.

These are from `epochal-sim load`, with that scenario's flags and toy signatures: seeds 0 to 2, each with closes at 500, 600, 700 and 800 ms.

| Twelve runs, ms | Longest latency: mean | least | most | Longest gap: mean |
|---|---|---|---|---|
| 1b93e7e4 | 491 | 450 | 520 | 221 |
| With the cosigner | 498 | 465 | 535 | 229 |
| And this change | 488 | 459 | 535 | 213 |

The worst run, seed 2 with a close at 600 ms, did not change at all, and was not traced. The scenario has seed 0, and now reads at most 503.

**Left.** In the traced run the new leader published its first block 21 ms after it entered the epoch. We did not find out why.
