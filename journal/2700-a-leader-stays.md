# 2700. A leader stays until somebody objects

## The problem

Leaders changed twice a second. Each change empties the pipeline, every starved machine gets its turn, and each term begins on cold links.
Rotation had one merit: a bad leader went by itself, and nobody had to notice that it was bad.

## The options

| | For | Against |
|---|---|---|
| Longer terms | No new message | A censor holds its victims for a whole term |
| Signed complaints, and reputation | A bad leader goes at once | One liar can keep honest leaders timed out. New signatures, and new state to agree on |
| **Unsigned objections that bring back rotation** | The worst that a liar can have is rotation. Voting is untouched | A plainly bad leader goes no sooner than before |

## The design

From protocol version 4 a leader stays for a *full term*, which the governors set. Zero means rotation, as under protocol 3.
An objection is one unsigned message. It moves only timers, so [the five rules](../spec/README.md) stand. `ordering/stay.rs` has the table of who hurries when, and `ordering/watch.rs` the reasons to object.

- **Two tenures.** Against fewer than a blocking set, a leader keeps two seconds. Against a blocking set, it keeps its short term.
- **A voter never knows more than an honest leader will hear.** It passes each first objection on to the leader, and hurries only for a quorum. So hiding an objection from the leader fails no view.
- **A node judges by its own clock.** A leader chooses what its blocks say, so backdating them excuses nothing, and is itself a reason to object.
- **An overload is no reason.** See [2701](2701-an-overload-is-no-reason-to-object.md).

## What assumed short views

| What | The mend |
|---|---|
| The read gate took a commit of the present view for a recent one | A pong gives a position that was committed a short term ago, and vouches only for a node that has reached it |
| The view's budget would have capped a whole minute | A calm leader earns budget with each commit. An objection stops the earning |
| The back-off, patience, strain, backlogs, reports on relays and checked names healed once a view | A calm view is *renewed* every 500 ms of block time, which counts as a view that ended well |
| The turnover, and the choice of collectors, went by view | By stretches of two seconds, and by 32 blocks |
| A slow leader sat out its next turn | It also resigns the present one |
| A lull ended with its view | The committee rests again within the view |
| A validator that timed out alone voted again in half a second | It objects |
| Participation was counted by view | By rank |
| The certificate that opened a view told a straggler of a recent commit | In a stall every peer is sent the last commit. Without it, a bare quorum whose third member had missed its own new node key never started |
| Patience grew with the length of failed views | A leader's stay is left out of that length, but only up to its last commit. Otherwise links of three seconds never got a view long enough |

The last two were found by running the old scripts with leaders that stay.

## What it replaces

Little can be deleted. Rotation is what an objection brings back, and what protocol 3 needs, so the short term, the turnover and the budget stay.
The renewal reuses what ends a view, so nothing has a second rule for long views.

## What each step gains

The simulator: 36 seats at three sites 80 ms apart, 3,000 transfers a second, one seed. Each figure is the worst window's p99, in ms.

| | Rotation | It stays, and nobody judges | With objections |
|---|---|---|---|
| Calm | 330 | 233 | 233 |
| Five seats are six times slower | 340 | | 240 |
| The leader is killed | 359 | | 322 |
| It freezes | 599 | | 507 |
| It turns twenty times slower | 606 | 688 | 543 |
| It turns ten times slower | 339 | | 390 |
| It commits slowly | 644 | | 624 |
| It backdates its blocks | | | 307 |
| It censors everyone | 730, if it steps down | | 826, though it will not |
| A close | 340 | | 328 |
| One liar objects to every leader | 330 | | 310 |
| It hides that from the leader | 330 | | 309 |

An idle network makes 0.5 blocks a second, where it made 0.7.

When a fifth of the stake censors and objects, for 25 s, with three choices of seats:

| | Rotation | With objections and two tenures |
|---|---|---|
| Seconds with a p99 over 500 ms | 12, 8, 8 | 5, 6, 0 |
| The longest wait, in ms | 1,077, 1,120, 1,649 | 1,648, 2,380, 341 |

Without the longer tenure the first run has 17 such seconds, and one liar that only objects makes every second as slow as rotation, where now it is every other.
No liar came to lead in the third run. The longest wait is longer, since the censors there ignore objections and must be timed out.

Real processes on a quiet host of 32 cores, one build with `--term 0` and with the default, three runs of each:

| | Rotation | It stays |
|---|---|---|
| Six validators, a surge from 10,000 to 90,000: the worst p99 | 602, 608, 504 | 402, 440, 415 |
| `bench/main-job`: p50 | 245, 230, 228 | 248, 222, 211 |
| `bench/main-job`: the worst window's p99 | 462, 394, 408 | 678, 367, 452 |

## What was missed

- **The main job's tail did not fall.** Nobody objected in those runs, and the only change of leader was the close. So changes of leader were not its main cause. The run of 678 ms had the busiest host.
- **A frozen or very slow leader costs just over 500 ms.** A calm p99 is 233, the silence or the margin before an objection comes on top, and then a change of leader.
- **A leader that is somewhat slow now stays,** as long as it is within the margin. That is the row of 390.

## Tests

`scenarios/staying.rs` has the design's own scripts. The older scripts wait for a given seat to lead, so their genesis has a term of zero, and their limits and seeds are unchanged.
`variants/fast staying` runs those in `tests/staying.txt` again with leaders that stay. Random seeds and the search draw both kinds of network.

The rolling upgrade from 486dc0ef was rehearsed by `release/upgrade`, and among seven with one down, which then returned with the old build. Receipts never stopped for over 75 ms. Both runs stayed at protocol 3.
