# 3020. Complaints come first

## The problem

On 36 noisy machines the leader did not stay: 150 validators changed it 32 times in two minutes ([2861](2861-the-staying-leader-on-many-machines.md)). Some seat was always stalled, took its own stall for the leader's, and timed out or objected.
Each change drew a leader by stake, who was often slow. In a deployed surge among 24, a third of the stake objected to leaders that were doing all that could be done.

The simulator had no noise. It now has `--steal-percent`, which stalls single threads for lengths with a heavy tail. With it, 48 seats on 12 hosts changed leader about every two seconds.

## The options

| | Why not, or why |
|---|---|
| A node detects its own stalls | Its ordering thread sees few of them. A stalled network thread looks exactly like a silent leader |
| The leader ignores small objectors | A censored bank would get no relief |
| Witnesses check an objector's requests | A censor serves what is witnessed, and holds the rest |
| Signed complaints, with a quorum of them for a timeout | They need the cosigner, and a leader that one liar's vote props up never goes |
| A `last` block names the next leader | A liar names a friend |
| **Unsigned complaints that a blocking set must second, and patience for a node that stands alone** | Voting is untouched, and liars that second everything get what they had |

## The design

One message says how its sender is faring: whether it complains, whether it is saturated, and how long its steps take. `ordering/complaints.rs` has the rules.

- **A timeout or an objection needs a second.** Complaints leave a hop before the timer runs out, so a real failure is met no later.
- **A node alone spends its patience,** which is one second for the whole term. A censor could already hold a bank for the two seconds of its tenure, so its longest hold is no longer. It can now spread that second over its term, and gets back a tenth of the good time.
- **No wait counts while a blocking set is saturated.** The old credit went by the node's own work, and a fast machine has time to spare whenever the quorum is slower. A third of the stake is a blocking set, which is what the surge among 24 showed.
- **A sluggish seat declines its term.** The old test, that its votes come too late, never fires in the leader's own site, where a vote has 80 ms to spare.
- **Rule 1 lets a vote leave the last one's branch on a justify that ranks as high,** as HotStuff's does. A node that had replayed used to need a new view, and objected to get one. That objection is gone, and so is the memory of committed votes that R901 had added.
  The model is safe with the rule, and forks if any justify of the view will do. It now also forks if the justify need not certify an ancestor, a check that used to be spare.
- **Seats that have timed out ask for a new view only once they hold a twelfth of the stake.** Until the view stalls they repeat nothing.

## What it gains

The simulator, with sites 80 ms apart. The hosts take from 100 to 200% of the table's time, and withhold from 2 to 44%.

| | Before | The first form | With all the later steps |
|---|---|---|---|
| 48 seats, 40 s, three seeds: views | 19, 20, 21 | 1, 1, 2 | 1, 3, 1 |
| The worst window's p99, in ms | 688, 514, 637 | 397, 421, 482 | 381, 479, 375 |
| 18 uneven seats in an overload: changes of leader | 4 | 0 | |

A calm start counts as one view. The last column also has other changes of the same day. On 60 real machines the first form took the main job from 10 changes to 3, and a load of 200,000 a second had none among 60 validators, where it had had 17 among 150.

A harsher model has 24 seats whose network threads are near their limit, for 30 s. Each step is added to those above it.

| | Views, in three seeds | The worst window's p99 |
|---|---|---|
| Before, one seed | 18 | 996 |
| The first form | 7, 6, 5 | 651, 600, 604 |
| Time counts for a quarter while all of a node's pings are late | 6, 7, 3 | 604, 652, 603 |
| A seconded fault must last 120 ms | 2, 3, 5 | 574, 533, 616 |

The first of those steps ended the lone objections, which had been five changes of fifteen. The leaders then lost their terms to hiccups.

## A leader that fails

36 seats with the beat of 150, at 3,000 a second. Each figure is the p99 of ten seconds, in ms.

| | Before | The first form | Now |
|---|---|---|---|
| It freezes | 503 | 529 | **447, 448** |
| It turns twenty times slower, at three moments | 608, 555, 538 | | **779, 692, 566** |

The first form's complaints left too late. And a new leader from a distant site asked for no confirmations at first, since it had timed rounds from afar. We did not time those two apart.

**The slow leader misses the target of 500, and is worse than before.** Its queue grows for 300 to 500 ms before anyone's margin is used up, the 120 ms come on top, and it needs 300 to 400 more to step down.
Only the leader could know sooner, and a quick test of its own speed would also fire at the start of every surge. We kept the 120 ms, since noisy hosts are common and such a leader is rare.

At the peak, among seven or nine seats, with links of 2.5 Gbit/s, before the last two mends:

| | The worst second's p99 | The longest wait |
|---|---|---|
| 450,000 a second, and the leader freezes | 1,836 | 2,045 |
| The same, and it turns twenty times slower | 4,808, with a median of 872 | 6,019 |
| 300,000, and a site with 29% of the stake and the leader goes silent in a roll call | 1,320 | 1,846 |

In the second row the leader was gone in a second. The long waits probably belong to its own clients, who are a seventh of all and stayed with it.

## Wrong guesses

- **Steps with syncs in them** hid a slow host: 44% of steal made the mean only 1.5 times the quorum's. Checks and executions alone give three times.
- **A lower demand beside a saturated quorum,** in place of a full excuse. The pipeline then stops and goes, and one idle gap uses up a fast node's margin.
- **A node with no steps said that they took no time,** so at a start seven leaders in a row declined.
- **A node that an overload leaves seconds behind** found itself passed over by every leader. It now spends no patience while it is saturated and behind.
  For causes that we have not met, patience doubles from the fourth leader in a row that uses it up. Four censors in a row gain from that.
- **Changes of leader had been hiding a collapse.** A node sent a request again after 750 ms, even if it was only waiting its turn, and each change emptied the leader's queue of those copies.
  With no changes, 36 starved seats at three times their capacity kept 3,923 of 6,845 a second. A node now first allows the time that its queue takes at the present rate, and they keep 7,179 of 7,195.
  Saturation was repeated less often in the same step, which halved those messages.
- **Telling everyone a seat's speed in a roll call,** so that an epoch's first leader could decline, broke the budget of messages from all to all. It is in commit e4c9758d.

## What is left

- A stall of a host that leads still shows in the p99, and a step's mean does not foretell it. On real machines the worst window came from one such leader, after a full term had ended.
- An epoch's first leader is drawn too late to hear how quick the others are, so it never declines for that.
- A vast committee exchanges no complaints, so its seats still time out alone.
- A leader with cold links still loses its term in a cold start at a high rate. Twelve seats at 200,000 a second had a first p99 of 615 ms, against 655 ([2723](2723-why-a-cold-network-is-slow.md)).
