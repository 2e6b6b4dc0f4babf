# 032. What a leader should do when processors are short, and what holds it up when they are not

[Journal 024](024-pace-and-window.md) slowed the pace as rounds lengthen. Yet 75 validators on 16 cores, at 9,000 a second,
still had a p99 of 900 to 1,300 ms.

**It was not slowing down.** The trace showed a block every 35 ms and ten in flight, with rounds of 250. Distance is taken off
a round before it counts as queueing, and distance was the first ping to each peer, sent in the rush in which everyone connects.
A neighbour seemed 20 ms or more away. With three more pings to each peer (190cecd) the p99 was 423 ms, in one run.

**Slower is faster.** One eight-core machine for each run, 8 to 10 s, with the options in a shuffled order on 7 to 15 machines.
Medians of p50 / p99 in ms. *d* is the round less what distance explains.

| Gap between blocks | 36 validators, 9,000 a second | 12 validators, 20,000 a second |
|---|---|---|
| *d*² / 160 ms, up to *d* (journal 024) | 327 / 525 | 186 / 360 |
| *d*² / 60 ms, up to *d* | 240 / 421 | 149 / 238 |
| *d*² / 30 ms, up to *d* | 235 / 391 | 115 / 199 |
| *d*² / 35 ms, up to 1.7 *d* | 206 / 361 | 132 / 224 |
| The last, with every block confirmed | 221 / 385 | 137 / 236 |

A processor that is never idle has a queue, and one that rests between blocks does not. These did nothing, against 331 / 522:
a window of two (342 / 524), a lower priority for the workers (341 / 617), and keeping freed memory from the system (332 / 511).

**But not where there are processors to spare.** With *d*² / 32 ms (756724c), 150 validators with two cores each made one block
to a round of 30 ms, and waited 107 to 113 / 197. Their rounds are long because the committee is large, and a round's length
cannot tell the two cases apart.

**Choice** (a4566bd). Measure the shortage itself. A worker knows how long a block's check took, and how much of that it had a
processor for. The gap is ten times the rest, up to 1.5 *d*. On the crowded machines that matched the rule above, over 19 or 20
runs each: 281 / 473 against 272 / 494, and 142 / 231 against 136 / 225.

**Then the leader's messages are the limit.** With 150 validators, rounds were two or three times as long under leaders on slow
machines. A leader hears a vote from everyone for each block, and heard up to three forwards as well. Two runs each, alternately,
in one site with 32 MB, while the machines grew quieter:

| | p50 / p99, ms |
|---|---|
| Forwards leave as they are checked | 103 / 383 and 93 / 175 |
| They wait to share a packet with the next vote (b37fa56) | 97 / 249 and 88 / 138 |
| They leave at once, and the leader has two threads for its links | 96 / 234 and 88 / 159 |
| Both | 102 / 204 and 89 / 152 |

We kept the second, which needs no more threads.

**What a block costs in itself.** The Reed-Solomon library locates missing stripes with a transform over all 65,536 points of its
field, which was 6.5% of a crowded machine. For a few dozen stripes the same values are a short sum (`few_stripes.rs`).

**What a transfer costs.** With 2 GB, execution made six passes over each record, and by each pass the last had pushed it out of the
processor's caches. It now works in strides of a few hundred, and prefetches. `transfer_cost` went from 5.8 to 4.6 µs with 64 million
uniform accounts, side by side. **Wrong guess:** huge pages, which changed nothing (5.33 against 5.37 µs), perhaps because the
machine is virtual. Executing on a second thread was not built, since 48 validators now hold 100,000 a second without it, for 15 s.
