# 985. An overload with cores to spare

[The last attempt](910-a-short-soak.md) left 217,000 transfers waiting. Had the fixes made the network collapse under overload?

**No collapse showed, but `bench/overload` fails its limit of 80%, before the fixes and after.** These are three alternating runs of each commit on an idle 32-core EPYC without IFMA,
with the script's own limits and its split of 24 cores for the validators and 8 for the clients:

```
bench/overload --validators 16 --guess 65000 --seconds 8
```

| | 2c17eeb | b71afa59 | Limit |
|---|---|---|---|
| The ladder's best rate, in thousands a second | 63.6, 65.8, 66.1 | 64.6, 62.6, 65.3 | |
| Settled in the overload, in thousands a second | 45.8, 45.9, 46.3 | 43.2, 45.1, 44.4 | |
| Percent kept | **72, 70, 70** | **67, 72, 68** | 80 |
| Seconds from its end until the backlog had cleared | 27.4, 26.6, 29.3 | 27.0, 27.8, 29.5 | |
| Seconds from then until latency was normal | 0.6, 1.4, 0.7 | 1.0, 1.2, 0.5 | 10 |
| The longest gap between receipts, in ms | 161, 177, 189 | 176, 191, 220 | |
| A validator's peak memory, in MiB | 195, 196, 183 | 202, 187, 199 | |
| A validator's CPU for a transfer, in µs | 27.6, 26.7, 26.8 | 28.1, 28.8, 28.5 | |

The checker passed all six overloads. Each had over two million transfers, and every transfer, read and resend got its answer. The script exited 1 each time, on the percentage alone.
The generator used 2.1 of its cores. The lab said that it fell behind in three runs, where its p99 was 38 to 70 ms late.

**The fixes cost about 3% of the rate in an overload,** and 6% more CPU for a transfer, by the medians. Which of them did is not known.

**The miss is the old one** of [journal 046](046-what-an-overload-keeps.md), and looks the same. The first two seconds settle 18,000 to 36,000, and the other six about 50,000 each, as does most of the ladder.
The best rate comes only as the ladder's backlog ends. Nothing was tried against it here.

## The clients on one core

The lab's run that had failed was repeated once, to see whether its transfers would ever settle: the same commit, fd2fe73b, load and seed, with a drain of 150 s in place of 40. The clients had one core and the four validators three, on a busy machine.
All 1,766,414 transfers settled, 37 s after the load's planned end, and the checker passed. The longest wait was 61 s, which is over the 30 s of [O8](907-a-burst-on-a-starved-host.md). This does not undo the first failure.

In both runs the generator filled its core, and its p99 was 24 to 29 s late, while a validator used 0.7 of a core or less. So starved clients are the likely cause. That is inferred: no run changed their cores alone.

**Not explained:** both runs slowed with about 220,000 transfers left, the first to under 1,000 a second and the second to 9,000 for five seconds. None of the six runs above did.

**Not run:** the script's defaults, which are 50 validators and overloads of 10 and 40 s; four validators with cores to spare; and 2c17eeb with the clients on one core.
