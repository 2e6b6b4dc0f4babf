# 090. Short terms, and a length that all agree on

**Problem.** A censoring or slow leader holds every client for its whole turn. With 80 ms between sites a term was about 1.5 s, and a leader that
would not hand over got as long again. [Journal 075](075-collectors.md) tried 400 ms, and took it back when five scenarios failed.

**Censors had not got worse.** They had read 3.3 to 4.2 s, against 2.0 to 3.7 at ce2520c. But the formula for a term was the same in both, and
each run had a seed of its own. The figure is about 1.5 s for each censor in a row. With the same two seeds, on a crowded machine, ce2520c had 3.9 and 4.0 s and
13cbb57 had 3.4 and 5.1, in the same seconds of each run.

## How long

Short terms leave little room for a leader and its voters to disagree on their length.

| The term grows with | Result |
|---|---|
| Nothing | A change of leader stops proposals for a round, which is too much of 250 ms across the world or under overload. Not built |
| The node's own round trip, or its QC latency if longer | Overload lost 5% of its throughput. A remote leader also reckons a longer term than a near quorum allows it |
| The node's own QC latency | That is half a round trip at a distant voter, and a whole one beside the leader. Honest leaders were timed out in several calm scenarios |
| **The times in the headers** | From a block to the first that carries its QC is the leader's own round. All read the same headers, and no honest leader was timed out |

A term is 250 ms or five such rounds, by the median of nine earlier leaders. Four rounds took 16% off the censors' figure, and added 5% to the
worst window of nine validators. The grace period is one timeout.

From `epochal-sim load`, one run each, in ms. [docs/reference/performance.md](../docs/reference/performance.md) has real runs. Sites are 80 ms apart, and the five regions have uneven stake. "Before" is 13cbb57, so "after" includes
[journal 089](089-overlapping-the-handover.md).

| | Before | After |
|---|---|---|
| 20 validators, a quarter of the stake censoring, two of them in a row: longest latency | 3,167 | 1,299 |
| The same, and slow, never handing over | 3,870 | 2,045 |
| The same stake withholding blocks | 1,634 | 1,904 |
| Four censors in a row that never hand over, 10 ms apart (`waits`; before at 756ea0e) | 6,000 | 2,300 |
| The leader frozen: worst-window p99 | 521 | 462 |
| 9 validators with a close: p50; worst window | 173; 272 | 176; 257 |
| 12 slow validators with a close: p50; worst window | 240; 421 | 241; 360 |
| Five regions, 20 validators, with a close: p50; worst window | 264; 479 | 287; 494 |
| Five regions, 7 validators, one a proven equivocator: worst window; longest latency | 478; 613 | 540; 625 |
| One site, with a close: p50; worst window | 21; 27 | 21; 27 |
| 4 validators overloaded: settled a second | 27,500 | 28,300 |

More transfers now meet a change of leader, which costs the median a little. Withholding leaders cost more than before, because a leader that has
proposed now gets [its whole turn for a first QC](084-shown-to-some-and-not-to-others.md).

Since all agree on when a term ends, a node can also send the next leader a copy of what it forwards in the last round trip. That leader has then
checked the backlog by the time its view begins. It took the worst window of the nine validators from 276 to 259 ms, and that of five regions from 491
to 480. A leader that has closed the epoch also keeps its place until the close commits, or the change of leader would interrupt the spreading of
what missed it.

## What short terms exposed

- **A livelock.** A leader that needed longer than a term to check one batch handed over in good order with nothing placed, and so did the next.
  Long terms had only made that rarer. A leader now stays until its first batch is checked, or until it is timed out, which shrinks the batches.
- **A slow voter read as silent**, which is one of the two failures that 075 could not explain. As the next leader it makes the `last` QC, with its own
  vote in it, and took that for proof that others had seen the vote. Once a lap was shorter than the two seconds between announcements, it never made one.
  The same QCs made a slow machine think itself quick. A node now learns neither from QCs of its own making.
- **The other**, a queue that should overflow, was no fault. At 400 ms the queue stayed just under its limit, which it had passed by only 51 messages.
- **A frozen leader was noticed only by those who held requests**, so under a light load there were too few to time it out. Whoever has just seen
  a block with requests now probes it too.

## What was removed

A leader used to end its term early if its rounds were twice as long as its predecessors'. A short term ends about as soon. The pacemaker had an
estimator of its own, of the time between QCs, by which it stretched the timeout up to four times. The timeout now follows the QC latency alone.
The pace, the window and the block size are still three loops, and not one limit on bytes in flight.
