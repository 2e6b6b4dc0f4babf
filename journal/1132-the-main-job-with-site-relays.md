# 1132. The main job with site relays and a faster ledger

**The question, written before the runs.** The main job's worst window was [907 to 1,060 ms](1105-the-main-job-with-cosigners.md). Since then the executor has become two to three times cheaper, blocks cross to each site once, collectors follow
declared sites, and votes pass payloads on every link. Is it now under 650 ms, and do 150 validators carry 200,000 a second through a handover? One machine cannot say: its five validators are too few for site relays,
and the rate needs hundreds of cores. The set-up is the earlier one, 36 machines of eight cores, with six and not three for the load.

**Both answers are no.** The median fell by 100 ms, but the worst window met its target in only one run of three. 150 validators settle about 100,000 a second.
[The performance page](../docs/reference/performance.md) has the commands and every run. The last column is from other machines, whose hosts withheld three times as much, and there was no control on these.
**So part of the gain is the machines,** and we cannot say how much, or what each change gave. 1b93e7e4 had a worst window of 12,545 ms and a p50 of 351, in one run on a third set.

| | 4b04c57f: seed 4401 | 4402, traced | 4403 | 5bafe038, three runs |
|---|---|---|---|---|
| Worst-window p99, ms | 1,224 | 894 | 546 | 907 to 1,060 |
| p50 | 290 | 280 | 275 | 370 to 387 |
| The median second's p99: before the joins | 452 | 430 | 362 | 526 to 751 |
| While newcomers copy (10 to 52 s) | 453 | 436 | 411 | 573 to 738 |
| While they replay (52 to 70 s) | 437 | 507 | 426 | 629 to 875 |
| Afterwards (70 to 100 s) | 389 | 392 | 387 | 610 to 726 |
| Around the close (100 to 106 s) | 466 | 869 | 493 | 652 to 915 |
| The pause in the handover | 193 | 220 | 267 | 97 to 234 |
| CPU for a transfer at each validator, µs | 25.7 | 25.9 | 25.4 | 23.4 to 23.6 |
| Of which the cosigner | 1.00 | 1.03 | 1.04 | 0.53 to 0.56 |
| Cores of a machine's five executors (70 to 100 s) | 0.71 | 0.70 | 0.70 | 0.94 to 0.98 |
| Of its workers | 1.09 | 1.08 | 1.08 | 0.72 to 0.73 |
| Of its ordering threads and cosigners | 1.04 | 1.10 | 1.05 | |
| Messages that a validator sends in a second | 1,085 | 1,110 | 1,112 | 2,764 to 2,970 |
| Cores of eight that the host withheld (steal), the mean validators' machine | 0.38 | 0.23 | 0.25 | 0.7 to 1.0 |

## Where the rest goes

The steady state now meets the target, which it missed before. No thread is near full: a machine's busiest takes about a third of a core. Both misses are single events, and each coincides with a starved machine.

- **In the first run two views failed,** at 109 and 112 s, with 138 and 137 timeouts. Receipts stopped for up to 511 ms, and three seconds had a p99 of 1,300 to 1,440. Two machines were losing 2 to 4 cores to their hosts just then. We suspect that they held the leaders, but
  a timeout's log line does not name one. No other view of the three runs had more than 18 timeouts once the load had begun.
- **In the second no view failed,** and the p99 was 630 to 1,100 from second 99 to 105. One validators' machine was losing three cores, and three of the six for the load were losing three to five. Their clients alone could fill the slowest hundredth.
- **Every close is followed by a burst on the scrub's thread,** at all validators at once: from 0.05 cores a machine to 0.8, for six seconds. That thread makes the closed segment's parity, and reads history again before a claim, at 80 MiB/s. We did not tell the two apart.
  The other two runs stayed at about 600 ms or less through it, so it takes away slack and does not cause a miss alone.

These are a block's steps in the second run, from two seconds in every twenty:

| ms | p50 | p99 |
|---|---|---|
| From first seen to whole | 4.6 | 25 |
| From whole to checked | 9.5 | 67 |
| From checked to voted | 4.6 | 35 |
| From voted to executed | 3.1 | 69 |
| At the leader, from published to certified (143 to 154, and 186 to 214, before) | 115 | 146 |
| From certified to sealed | 61 | 98 |

So about 180 ms of the median lie between a proposal and its seal, and the other 100 in reaching a block and in the receipt. A leader proposes for 0.63 s, and then nobody does for 0.12 s. That gap is about the distance from the median to a quiet second's p99.

## The peak

| One run each | 1b93e7e4, on other machines | 4b04c57f |
|---|---|---|
| 150 validators offered 100,000: settled a second | 80,710 | 93,436, after a warm-up of 30 s |
| Their CPU for a transfer, µs | 13.0 | 11.2 |
| 24 offered 450,000: settled a second | 206,557 | 205,087 |
| Their CPU for a transfer, µs | 14.2 | 12.1 |

**At 150 the first limit appears to be [the view's budget](1250-which-cap-empties-the-pipeline.md).** Offered 100,000 or 200,000, a machine used 5.4 of its eight cores, with under 0.2 of steal, and its busiest thread half a core. So we added a traced run at 150,000, and sampled one validator's metrics.

| Seconds of load | 8 | 14 | 20 | 26 | 32 | 38 | 44 | 50 |
|---|---|---|---|---|---|---|---|---|
| Thousands of entries in a view, over the six seconds before | 58 | 59 | 61 | 60 | 69 | 92 | 104 | 104 |

For 30 s the count was flat, and leaders stopped after about 0.5 s of a term of 0.9. Then it rose, and the backlog drained at about 120,000 a second. We had computed 15 s for a doubling. The budget has no gauge, so this is an inference.
Processors would be the next limit: at 10 µs a transfer, 1.9 cores cannot carry 200,000, and the tunnels need some of them.

**At 24 the cause is not known.** The executor's thread fell from 0.55 cores to 0.32, and the rate did not move. Most leaders used their whole terms, and the median QC took 116 ms. But the mean block held 4,900 transfers, where its limit at that rate is about 8,200, while millions waited at the clients.
That points to the forwarding windows or the clients' credit, which both follow what was lately placed. Five of the 24 machines lost 1.5 to 2.5 cores to their hosts. The simulator settles 500,000 here, so it lacks something that matters.

## Wrong guesses

- **That a cheaper executor and a third of the messages would save processor time.** At 30,000 a second a transfer costs 9% more. The workers' time grew by half and the cosigner's doubled. The likely cause is more blocks: the steady beat makes 34 a second.
- **That the executor bounded 24 validators,** or would once the caps were mended.

## What to try next

1. Name the leader in a timeout's log line, and record which validator served each transfer. Both misses would then be explained, and not inferred.
2. Make a failed view cheaper, since one is enough to miss the target. A leader that finds itself starved could hand over early.
3. Spread the scrub's work after a close over a minute, or lower its thread's priority.
4. Give the view's budget a gauge, and let it rise on fewer turns. Then trace the windows and the credit with 24 validators.
5. Try a longer beat at 150, in alternating runs on one set of machines.
