# 025. What sets the tail: changes of leader, and overload

Unless said otherwise, on 150 validators in three sites 80 ms apart, 36 eight-core machines at 1 Gbit/s, 30,000 transfers a second, 32 MB of
state. Single runs.

## A change of leader

**Problem.** The timeline's p99 was about 540 ms in seconds with no change of leader, and 750 to 970 in those with one.
A leader's last round of blocks is committed only by the next leader's first two, and that first block was the largest of
the term, since it took all that had queued meanwhile.

**Options.** Longer terms let a censor sit as long. We argued that they do nothing for a p99 until they pass 40 s, which was
wrong: [journal 030](030-terms-and-failed-leaders.md) measured a small gain at 4 s. Letting a leader commit all of its own blocks
before it goes makes those who arrive meanwhile wait four rounds rather than three. That was not built.

**Choice** (faecedb). The first block is empty, and the second follows at once. Votes on a `last` block also go to the next
leader, which saves a hop. Seconds with a change then had a p99 of about 650 to 830 ms. Over a run with a handover, and a second
one in which 30% crash, the worst 10 s p99 went from 1,294 ms to 1,042. With those 30% still down and skipped by timeouts,
the p99 of each second was 520 to 900 ms.

## A leader that falls silent

A killed leader is noticed at once, by its link. A paused one was waited for 750 ms, which was long enough for the slowest
rounds seen. The wait is now 400 ms and two measured rounds. With 12 validators at 5,000 a second on 12 cores, and two leaders
paused in 10 s, two runs each, alternately: the worst p99 went from 868 and 905 ms to 528 and 532.

## Overload

**Problem.** A 12 s burst of 100,000 a second is more than these links carry. At faecedb the network did not slow down, it
collapsed: three seconds with almost no receipts, 5.6 million retries, 1.6 GB in one validator, 4,094 transfers unresolved.
Three loops fed themselves:

- Late stripes made everyone ask the leader for whole blocks, which filled the leader's link.
- Nine blocks of up to 2 MiB in flight put about a second of queue on every link.
- The SDK took a long queue for a faulty validator, and sent the same request to two more.

A fourth had been removed earlier (b442a3c): every node sent its whole queue again to each new leader.

**Choice** (a0e25c0). Blocks are served from one throttled queue with one place for each peer. A node waits while stripes are
still coming. A leader makes no block over 512 KiB. The SDK stays with a validator that says "busy" and still gives receipts.
These went in together, so their shares are not known.

| The same burst | Settled a second during it | Longest gap | Retries | Largest validator | Unresolved |
|---|---|---|---|---|---|
| faecedb | 16 to 108,000 | 1,314 ms | 5,619,753 | 1,614 MiB | 4,094 |
| a0e25c0 | 57,000 to 79,000 | 419 ms | 367,405 | 226 MiB | 0 |

**What is left.** Queues are fair between clients, so the largest clients bear an overload: the median wait stayed under
3.4 s while the longest was 17 s.
