# 1561. Who waits longest in the main job

**The question, written before the runs.** [1422](1422-the-main-job-again.md) guessed that the slowest hundredth are the clients of a starved machine. But in two of its three runs the worst window was the first. Which transfers wait over 400 ms, by second and by their home validator, and why?
One machine cannot say, since it has neither cold connections between sites nor hosts that withhold processors unevenly.

**There were two causes, and one is gone.** A starved machine's clients were a steady 1.5% of all transfers, and they now go round it. A leader that is slow during its term still delays everyone, and that now sets the worst window.

We ran the main job on 36 machines with blocks traced, and had the lab write each transfer's wait and its client's home. The runs were on different machines, so they show causes, and not a gain.

| One run each | Before, at 5b775468 | With both changes below, at 492feea4 |
|---|---|---|
| Cores of eight that the host withheld from the worst machine, in most seconds | About 3 | 2 to 3.5 |
| Transfers a second that waited over 400 ms among its clients | 350 to 650 | Mostly under 100 |
| The p99 of an ordinary second while newcomers copy | 450 to 660 | 350 to 450 |
| p50; p99 of the run | 287; 558 | 273; 489 |
| Worst-window p99 | 840 | **956** |

## A validator that serves, but late

The SDK leaves a validator that is silent, or that passes a call over. A starved one does neither: it answers every call, in order, some 150 ms late. So our earlier guess, that its clients left after 500 ms, was wrong. They never left.

| Option | |
|---|---|
| Send a late call to a second validator too | It is known to be late after about 450 ms, and the copy takes 250 more. That bounds the wait at 700, which is no help |
| The node says that it is starved | It needs a new field in the API, and in an overload every node would say so |
| **Compare each validator's receipts with the process's others at the same moment, and send new calls round one that lags by a quarter and 60 ms** | Chosen. Nothing is sent twice, and the detour goes to a validator that is known to be prompt |

In the simulator, with two of 36 validators at an eighth of their speed, this alone took the p99 from 475 ms to 272. Our first version left congested validators to their credit, and got only 435: a starved validator grants little credit, and so looks congested.
**It helps only a process that uses several validators at once,** as a payment processor or the lab does. One that has a single home has nothing to compare.

## A longer beat

At a beat of 22 ms, a leader among 150 was signing or syncing a proposal for 28% of the time. Two short runs in a row on the same machines, with no change of seats:

| | 22 ms | `pace_us=36000` |
|---|---|---|
| p50; worst-window p99 | 293; 885 | 240; 329 |
| From published to certified, in an ordinary second | 107 to 117 | 98 to 107 |
| µs for a transfer, at each validator | 21.1 | 18.6 |

The first had a more starved machine, so it overstates the gain. We had expected the median to rise by 7 ms. Across sites the beat now grows with the seats, to 36 ms at 150. Committees of up to 54 are unchanged, and full blocks still go at the old least pace.

## A slow leader: tried, and taken out

The 956 was one term. Its leader shared a full machine with a newcomer that was finishing its state sync. It proposed every 40 to 90 ms, so no view failed, and 25,000 transfers waited over 400 ms.

7190c391 lets a leader step down as soon as requests queue at it, if earlier leaders kept up. These are the waits that would be a window's p99, in the simulator with 36 seats, at two moments each:

| The leader is slowed | Without | With |
|---|---|---|
| Ten times, as its term begins | 621, 539 | 593, 480 |
| Ten times, in mid-term | 412, 408 | 371, 327 |
| Twenty times, as its term begins | 955, 1,201 | 839, 1,218 |
| Twenty times, in mid-term | 651, 625 | 523, 611 |

A first trial seemed to remove the cost altogether, from 1,234 ms to 276. It counted the time that requests had waited before the term, and the gain went when we stopped that and struck whoever really led. Probably healthy leaders had stepped down too, and moved the slow one's turn.
A step-down in good order takes the slow leader's first checks and two of its rounds, which is most of its term. A tenth does not pay for another rule that a flood can trigger. A real cure would let the next leader begin without this one's help, which changes the rules of voting.

## Why 400 ms is out of reach

A close pauses the log for about 220 ms, and some 10,000 transfers then wait over 400. A window's hundredth is 3,000. So the close alone puts the worst window near 480, on any machines.

## The final code, with a control

Both later sets of machines lacked AVX-512. On the first, whose hosts withheld 4 to 8%, 319b53bf had worst windows of 3,431, 3,493 and 2,323 ms. That might have been a regression, so on the second we ran the earlier code between two runs of it.
Those hosts withheld about 1% or less. The worst windows were 866 and 711 against 783, which is no difference, and the medians 338 and 330 against 368. Nobody has compared the two on noisy hosts, where the detours should matter most, for better or worse.
