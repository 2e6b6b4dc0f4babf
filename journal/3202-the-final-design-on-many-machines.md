# 3202. The final design on many machines

**The questions.** One machine cannot run 150 validators at these rates, so only separate machines can say:

1. What is the main job's worst window in three runs of three, now that newcomers copy less and faster?
2. Do a quarter of the stake's lies still hold transfers for 37 s, now that [honest terms keep their budget](3220-liars-among-150.md)?
3. Are newcomers ready in time at 200,000 a second?
4. How much of a surge to 500,000, and of a million a second, settles?
5. What do a silent site and a mass restart cost?

**The machines.** 75 held the validators and six offered the load. Each had eight virtual cores of an EPYC with IFMA, in three sites 80 ms apart, with 1.25 Gbit/s to each other site. The budget did not allow a machine for each of 150 validators, so each held two, and a third if that was a newcomer.
They were the noisiest that we have had. In each run the median host withheld 7 to 18% of its time, a tenth of them over 34%, and the worst over 48%. Some of the load hosts withheld over half of theirs.

The code is 8e58a358. It lacks K1151's fix, which came later. Every run had `--deployed --trace`, and all but the last had 64 million accounts. **Each row is one run,** and the checker found no wrong answer in any. **Every target was missed.**

| Case | p50 | Worst-window p99 | Target | Longest wait | Changes of leader |
|---|---|---|---|---|---|
| The main job, seed 3211. **No newcomer was seated** | 375 | **930** | 400 | 1,666 | 8 |
| The main job, seed 3212, with the newcomers on the 30 quietest machines | 315 | **642** | 400 | 1,250 | 2 |
| 60 validators at 200,000 a second for 60 s, while 12 join and 12 leave | 721 | **10,310** | 1,000 | 13,063 | 2 |
| 30 on the quietest machines, with `--bulk`: a surge to 500,000 for 12 s | 3,532 | **19,564** | 2,000 | Over 22,000 | 0 |
| 150 at 80,000 a second, and a site with 30% of the stake freezes in a roll call | 3,415 | **Over 24,000** | 2,000 | Over 25,000 | 6 |
| 150 at 30,000, and 115 are down from 5 s to 23 s | 388 | **1,474** | 1,000 | 2,713 | 1 |
| 150, of whom a quarter of the stake lies, with surges and storms | 2,484 | **20,316** | 2,000 | 21,436 | 37 |
| 24 with `--bulk` and a million accounts: a million a second for 6 s | 7,169 | **16,688** | 1,000 | 18,765 | 0 |

We dropped the main job's third run, so that the other cases would fit the budget. We chose the second run's placement after we had seen the first fail.

## The main job

This is the second run. The limit is counted as in [3000](3000-where-the-time-goes.md).

| A transfer's step, in ms | Limit | Typical | Slowest 1% | Slowest 1% of the worst window |
|---|---|---|---|---|
| From due until the entry node has it | 2 | 7 | 74 | 85 |
| Until that has checked it and sends it on | 0 | 18 | 65 | 78 |
| Until the leader that places it has it | 27 | 39 | 65 | 59 |
| Until that has checked it | 0 | 8 | 9 | 10 |
| Until it is in a block | 0 | 22 | 24 | 24 |
| Until the leader sends the block | 0 | 8 | 10 | 12 |
| Until the block is certified | 80 | 115 | 119 | 122 |
| Until the entry node has the receipt | 40 | 90 | 152 | 159 |
| Until the client has verified that | 2 | 8 | 90 | **220** |
| In all | 151 | 315 | 607 | 770 |

| A median block, in ms from its proposal | Half of the validators | 90% | The last | The step's mean at the first 90%, and what it is |
|---|---|---|---|---|
| Has the header | 50 | 59 | 102 | 43, sending |
| Has the payload | 54 | 68 | 184 | 5, sending through relays |
| Has checked it | 63 | 100 | 254 | 13, computing |
| Has voted | 74 | 133 | 248 | 22, the disk and the cosigner |
| Has executed it | 70 | 133 | 417 | 11, computing, beside the vote |
| Has committed it | 209 | 225 | 429 | 140 from executed, waiting for a quorum |

The typical transfer took 2.1 times its limit. A follower used 1.15 cores, and its threads waited for a core as long again. The validators that were most often last were on hosts that withheld 39 to 51%.

**The worst window is no longer the handover's.** It was at 54 s, when most newcomers had long been ready, and its slowest transfers lost the most on their way back to the client. One load host withheld 57% of its time, which is the likely cause. The close paused the log for 141 ms, where it had taken 238.
These figures are worse than the 497 and 276 of [3002](3002-following-the-bottleneck-on-many-machines.md), which had twice the machines. So the runs show neither a gain nor a loss of the code's.

**One newcomer failed the first run.** 23 of the 30 were ready within 35 s. The slowest shared the worst host with two validators, and took 118 s, so it missed the close at 106. No leave is granted while a newcomer is absent (K502), and none of the sixty changes took effect.

## The other misses

- **200,000 a second.** Ten of the twelve newcomers were ready within 37 s, where none had been in a minute. Another took 67 s, and one has no time on record. The roll call stayed open for 30 s, so all twelve were seated, but only after the load had ended. A calm second's p99 was about 1.9 s.
  The worst window came while the leader's host withheld 41% of its time. That leader kept its term, and its slowest transfers waited 9 s at or before their entry nodes. The load generator also fell behind. We did not trace why a leader that slow stayed.
- **The surge, and the million.** Both settled 260,000 to 340,000 a second, at 16 µs of a validator's time for a transfer. Executors held requests back for 57 and 40% of the time. Eight such cores could carry at most 500,000 even if all the work were parallel and none of their time were withheld. The issue's targets assume sixteen.
  The lab stopped waiting 12 s after the surge, with 34,673 transfers still queued, and the checker counts 15,965 of them as never answered.
- **The silent site.** The other seats were a bare quorum, so every block waited for nearly the slowest host. They settled about 40,000 of the 80,000 a second, and the handover completed with a pause of 712 ms. The backlog was draining when the lab stopped waiting, with 117,746 transfers unanswered.
- **The restart** cost about 1.9 s in its worst seconds, against 3.7 before. The load generator fell behind here too. The p99 was back under 500 ms fifteen seconds after the return, and we did not time when all were level.
- **The liars** cost 20 s, where [the model](3220-liars-among-150.md) gave 3. Most seconds were under 10 s, and the tail was again a few clients' transfers, which waited 13 s to reach a leader that placed them. Leaders were still at their view's budget for 19% of the time, and links were as blocked as before.
  Each liar again shared its host with an honest validator, and the model has no `crowd` lie. So the two fixes may have halved the wait, or the seed may have, and a third cause is not ruled out.
