# 034. Flat memory

**Problem.** In the hour's soak at d5c7023, from the third ten minutes to the last, each validator that was never restarted rose by
5 to 15 MiB and 18 to 37 open files. [Journal 022](022-large-state.md) had put that down to high-water marks, and left them.

**How we knew where.** We ran the soak at 3,000 a second, with its events at two and a half times the pace. A preloaded library
logged each validator's live bytes beside its resident ones, and one validator had jemalloc's heap profiler. The live heap had
no leak that minutes could show. It had four bounded things that fill late or slowly:

| | MiB | Now |
|---|---|---|
| Clients' spare connections, which the SDK never closed | 11, and rising | Closed after 10 s unused |
| Effects kept for copiers: thousands of small, long-lived allocations | 10.5 | The same, in slabs of 64 KiB |
| Reed-Solomon's tables, made by the first block that needs stripes | 8.4, at any time | Made at the start |
| Chunks of the archive, once a newcomer reads old history from this node | 12, at any time | Dropped after about 3 s unread |

Reading the code found two more, both small: a note of each peer ever greeted, and the last 1,024 connections' places in the lobby.

**The rest was the allocator.** glibc keeps free pages that lie between used ones, and raises its thresholds to fit the largest
buffer ever freed. MiB resident beyond the live bytes, a minute's mean; one validator each, in two runs:

| | Minute 2 | 5 | 8 |
|---|---|---|---|
| As it was | 17.7 | 22.3 | 26.4 |
| `malloc_trim` every 5 s | 9.7 | 14.6 | 15.4 |
| jemalloc with background threads, whose live bytes were 7 to 8 MiB more | 12.4 | 14.5 | 14.0 |
| Second run, with spare connections closed: the node as it was | 13.6 | 30.0 | 33.7 |
| Slabs, a trim every 10 s, thresholds at their highest | 17.4 | 22.1 | 22.8 |
| **The same, mapping buffers from 4 MiB and keeping 1 MiB free** (b440554) | 10.4 | 9.0 | 10.0 |
| The same, from 1 MiB and keeping 128 KiB | 5.9 | 6.6 | 9.1 |

**Choice.** Fixed thresholds and a trim. They cost the only `unsafe` in the node: three calls that take no pointer. jemalloc needs
none, but rounds a cached page of 4,352 bytes up to 5,120, so a cache would take 18% more than `cache_mib`. The tightest setting
saved little, and would map every large block. With four validators at 20,000 a second, on a busy machine, CPU was 36–46 µs a
transfer before and 43–45 after, in three runs each. A trim took 1.3 to 2.8 ms there. It was not timed with a heap of gigabytes.

**The rule** is [`bench/large/flat`](../bench/large/flat). It was committed (f58d561) before any hour was run with it. It reads a
trend and not the peaks, which follow the faults. The hour passed: [docs/operate/sizing.md](sizing-history.md#measured-a-soak-of-one-hour)
has the figures. To see it fail, we added each of these in turn to that hour's samples, and each was refused: the old hour's
least rise in memory, and in connections; a byte for each transfer; a file for each change of member; 8 MiB of disk each half
hour. The old hour's own samples were not kept.

**Open.**
- Memory passed narrowly: 1.2 to 2.8 MiB against a limit of 3. The lowest tenth of samples rose less, by 0.4 to 1.4 MiB, and
  spikes became more frequent. The likely cause is that each newcomer has more history to read from its peers. That is not shown,
  and only a longer run would rule out a leak of this size.
- A second hour (seed 2, e8d2ca8) failed: 2.4 to 4.8 MiB. The highest median went 66, 70, 69, 70, 72 and 72 MiB, ten minutes apart. The
  creep is real, then, and smaller than it was. [Journal 040](040-the-creep.md) has the cause, and changes the trim and the chunks.
- The count of connections also dips while validators are dead, which flatters it. Here the judged counts were all above one a client.
- A client that makes no call keeps its spare connections until its next.
- Each pruned segment leaves a manifest and a line in the catalog, and each epoch a checkpoint.

**Wrong guesses.** That a trim alone would do: it does not reach the end of a thread's heap. That only maps and queues grow.
