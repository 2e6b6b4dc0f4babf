# 040. The creep

**Problem.** The second hour's soak [failed on memory](034-flat-memory.md), by rises of up to 4.8 MiB against a limit of 3.

**How we knew where.** We ran seed 2 again, with a library preloaded into the four stayers. Every four seconds it wrote out glibc's
live bytes by call stack, and each heap's resident pages. That hour (bf04b21) failed too: 3.8, 0.2, −0.9 and −0.9 MiB.
Builds shared its cores from about minute 20 to 35, which raised the median by about 2 MiB and so flattered the trend.

**It is no leak.** Outside reads of the archive, the median live heap was 59.6 MiB in minutes 10 to 20 and 59.7 in the last ten.
Two other things grow.

1. **The share of its time that a stayer spends serving history.** A newcomer comes every three minutes and reads the whole log,
   which takes ever longer. Whoever served it was 14 MiB up, and 10 of those were chunks of the archive. Most were of indexes, since a
   page's proof takes 32 bytes from each of several later segments. And the newcomer asked the nearest of twelve draws, which within
   one site was nearly always the same validator.
2. **Slack.** Serving leaves free pages in several heaps until the next trim. The worst stall of this seed comes after minute 40,
   with 13,000 transfers waiting. From then on the clients' heap was larger, by about 0.5 MiB live in connections' buffers and
   as much again in slack. That the stall is the cause is inferred from the timing.

**Changes.**
- The last 256 nodes of the log tree that came from the archive are remembered, so six chunks do where there were 24 (d23de32).
- Peers at one's own site count as equally near, and the archive's pool has two threads, each of which keeps a heap (d23de32).
- The heap is trimmed every 2 s, and not every 10 (1d3f3c6).

A second profiled hour had the first two changes. Two of its stayers were also trimmed every 2 s, by the preloaded library.

| Minutes | 10–20 | 20–30 | 30–40 | 40–50 | 50–60 |
|---|---|---|---|---|---|
| Before: samples that held chunks, % | 2 | 9 | 10 | 11 | 16 |
| Before: median MiB with chunks / without | 78 / 67.9 | 84 / 69.3 | 84 / 69.1 | 85 / 69.4 | 84 / 68.7 |
| After, trimmed every 10 s | 70 / 65.9 | 70 / 66.3 | 71 / 67.0 | 73 / 68.4 | 74 / 69.0 |
| **After, every 2 s** | 71 / 65.7 | 69 / 65.5 | 70 / 65.9 | 72 / 66.9 | 72 / 66.6 |

By [the rule](../bench/large/flat), the pair at 10 s rose by 2.8 and **6.0** MiB, so that hour failed. The pair at 2 s rose by 2.4
and 1.6. That is two validators in one run, and no wide margin: we had aimed for under 1 MiB.

Four validators at 20,000 a second, three runs each on a busy machine, showed no cost of trimming more often: 44–49 µs of CPU a
transfer at 10 s and 44–48 at 2 s, with a p99 of 64–156 ms and 89–133. That is too noisy to show a small one, and a trim has still
not been timed with a heap of gigabytes.

**A plain hour with both changes still failed**, with seed 2: 2.8, **3.8**, 2.6 and 1.9 MiB. The highest median stood at 67 MiB from minute 10
to minute 40, and at 69 and 70 after the worst stall. So we compared one validator's live heap, by call stack, 40 s after a lost quorum
and in the same run without it. They differed by 0.3 MB, and in the stall's favour. That is one short pair, but it points to pages that
a stall leaves partly used, which no trim can give back, rather than to buffers that stay large. An allocator with size classes, and
the page cache taken out of its heap, would be the next thing to try. Seed 3, which has a bad stall in its first ten minutes, rose by
only 0.2 to 1.0 MiB. That fits a step that is taken once, but does not undo seed 2.
[Journal 043](043-the-allocator.md) takes it from there, and replaces the trim.

**Open.**
- Serving a page still takes about 5 MiB. Smaller pages for old history were not tried.
- A connection keeps its buffers at their largest for as long as it lasts.
- The catalog has a line for each pruned segment. It grew by about 12 KiB in 20 minutes here. At 550 GB a day there are 8,600 segments a
  day, which we reckon at 1 MB of memory, and as many manifests in one folder. Neither is bounded.
- A client's `Trust` keeps every checkpoint after the pinned one, about 2.5 kB each with twelve seats.
- No test guards the trim's period or the archive's two threads.

**Wrong guesses.** That something was kept for each epoch or member: the state's pages for them took 0.1 MiB in 20 minutes. That the
period of the trim did not matter: for the first twenty minutes it does not.
