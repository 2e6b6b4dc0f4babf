# 2522. A view that has lost its quorum

**Problem.** One seed in ten of [K226](bugs/K226-a-silent-region-of-a-thousand.md)'s scenario made transfers wait for six to eight seconds. A test that rests on one seed met that whenever other code moved the luck, and so [kept N401's fix out](2431-a-second-attempt-at-n401.md).

We traced three such runs, and all were alike. A new leader's single core is busy with its first block, so its pong is late. The eight to ten seats that are farthest from it give up, about 0.3 s into the view.
With 28% of the stake frozen, the view then has no quorum. But those who gave up are too few for the others to join, and in a large committee only a few hear them. So the others wait 2.2 to 2.4 s for their own timers. The backlog then slows or fails the next view too.

**Two changes.**

- *The census.* A leader that has heard a timeout, and has had no QC for one silence, pings every seat. It gives up once those that have timed out or do not answer are a blocking set. Everyone follows a leader that has given up, so there is no new message. Byzantine seats alone are no blocking set, and can cause only one round of pings for each pause in the QCs.
- *The distance.* The time that a leader had for its pong did not depend on how far away it was, so the farthest site had the least room for a queue. In a vast committee, a leader that has yet to propose now gets its round trip on top, up to twice the silence.

The table has seeds 0 to 31 of that scenario, all run with one binary. Its limits are 2.5 s for the worst window's p99, and 5 s for any transfer.

| | Keep both limits | Wait over 5 s | The longest wait | Median of the worst p99 |
|---|---|---|---|---|
| Neither | 27 | 3 | 8.6 s | 2.21 s |
| The census alone | 26 | 0 | 4.3 s | 2.18 s |
| Both | 30 | 0 | 4.2 s | 2.12 s |

The census bounds the stall: the three worst p99s fell from 7.3 to 7.9 s to 3.4 to 3.9 s. The distance keeps most such views from failing at all, and the worst p99 with both is 2.54 s. We did not run the distance alone, since it bounds nothing.
Before N401's fix, whose genesis gives each seed other luck, 23 of these seeds kept both limits, and 6 waited over 5 s.

**The cost.** A leader of a vast committee that dies just as its term begins is given up on up to one round trip later.

**The near misses.** Two seeds missed the limit by under 2%, and one was the seed of the unmarked test. In both, a frozen leader came just after the block that closed the epoch. That showed [N702](bugs/N702-a-timeout-came-before-a-confirmation.md).
With its fix both keep the limit, but two others of seeds 0 to 15 miss it, with 2.6 and 2.7 s, and were not traced. So 14 of those 16 keep it, as before, and none waits over 4.0 s. The unmarked test still passes by its seed's luck.

**Not built.** A suspicion could be a complaint that binds nobody, and become a timeout only once a blocking set shares it. That would end all false timeouts, but adds a message, and a hop to every dead leader.
