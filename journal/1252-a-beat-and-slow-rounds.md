# 1252. A steady beat, and a slow disk as distance

All figures are single simulated runs.

## The beat

Across sites a leader waited one pace if a QC had come, and otherwise two. That gave gaps of 8 and 16 ms, in a round of 100. These are p50 / p99 in ms, with nine seats.

| | Quiet, 10,000 a second | Cores 73% busy, 30,000 | Busier | Two hosts of three full |
|---|---|---|---|---|
| One pace or two | 188 / 304 | 213 / 330 | 285 / 437 | 421 / 650 |
| Every 13 ms | 189 / 274 | 212 / 330 | | |
| Every 20 ms | 193 / 273 | 216 / 331 | 252 / 410 | **457 / 800** |
| Every 30 ms | | 227 / 328 | | 412 / 610 |

At 150 seats the p50 was 215 before, 209 at 20 ms and 222 at 30. A block costs its collectors a message from each seat, so the beat is the least pace plus a tenth of the round trip: 16 ms at nine seats, and 22 at 150.
With that, two seeds gave 267 and 267 against 279 and 280 in the third column, and 470 and 462 against 443 and 459 in the last. So the gain is small, and at the edge of capacity it is a small loss.

**No gain:** taking a round for two long hops and not three (254 against 252), and confirming a block every 50 ms whatever its size (254 either way; it is in d579eae8). With no slowing at all, the second column was 226 / 356.

## Slow rounds: O31

[990](990-small-blocks-in-slow-rounds.md) blamed the size of blocks. A trace showed their number: the pacer took any long round for queueing, and kept two in flight. But one sync covers any number of blocks.
So each validator gives the time of its syncs in its pings, and the quickest quorum's counts as distance. We did not use a term's first round as the base, as BBR would, since on a starved host that too is all queueing.

| | Before | After |
|---|---|---|
| O31's burst, with syncs of 300 ms: the longest wait | 55 s | 13 s, all of it from this rule |
| Syncs of 200 ms on half the stake, 2,000 a second: the longest wait | 9.4 s | 3.9 s |
| The same at 20,000 a second: settled | 4,000 | 19,000 |
| Syncs of 1 s, 2,000 a second: the longest wait | 54 s | 15 s |

The last three include a second change. Failed views shrink blocks to as little as 16 KiB, which took sixteen commits to undo. They now double with each.
A starved host is not helped, since its processors are the limit. That is O8.

## Overload

We looked for the collapse that 150 real validators showed on one machine, and the simulator has none. With 48 seats on eight slow cores, it settled 5,500 of 6,000 a second, and 5,280 of 18,000.
`overload.rs` now holds 4 seats and 36 to 85% of what they settle in a mild overload, and they keep 109% and 108%, counting the drain. Twenty real validators on four cores settled 15,600 a second while 30,000 were offered, and about 22,000 once the
offer stopped. The load generator took a fifth of those cores. So part of that collapse is probably the clients' work. 150 real validators were not run again.

## A node's own slow checks

`a_validator_that_is_slow_at_signatures_…` failed with 10 seeds of 16. The slow validator timed out a leader whose block it was itself still checking, since it allowed only for checks that had waited for a processor.
Allowing for a check's whole time passed all 16, but gave one failed view in `terms_grow_where_processors_are_scarce`, for a reason that we did not find. It now allows for the longer of the wait and the work, which changes little on a starved host.
