# 2450. The last checks of the fixes

## The outside checker

Each of its 69 scripts ran once with seed 4204, on a release build of 709a1720. Only the gateway has changed since. Compilers and other tests shared the machine, at a load average of 60 to 110.
65 passed, with every planted fault caught. No run gave a wrong answer or lost a saved entry. These four missed limits of time.

| Script | What it missed | Run again |
|---|---|---|
| `bare-outage`, `bare-restarts`, `bare-old-disk` | The log stood still for up to 3.1 s after a start, against 2 | All three passed with the same build and seed. They had first run beside a build, so we blame the load |
| `lab-overload` | Transfers waited up to 60 s, against 30 | It failed again, and the lab ended with 31,072 transfers unanswered, which the checker counts as dropped |

Debug builds of 02233261 and 709a1720 then ran `lab-overload` side by side, on five cores each. Both failed in that way, with waits of 78 and 79 s. So we take it for [O8](907-a-burst-on-a-starved-host.md), which is open. We had no idle machine for it.

An earlier pass on a debug build of 52de6fde, with seed 4104, was broken off after about half of the scripts, at a load average of 130 to 290. `chaos-load`, `long-cut` and the four `lab` scripts missed limits of time there, and `lab-overload` also ended with transfers unanswered.
Each `lab` script missed two planted faults in that pass, and none in the last.

## What the fixes cost

[The performance page](../docs/reference/performance.md#the-scale-model) has the last three runs. Three more were made in the same way at bc9d10ff, a few fixes earlier.

| | bc9d10ff | 02233261 |
|---|---|---|
| The scale model's worst-window p99, in ms | 406, 402, 388 | 411, 426, 383 |
| JSON payments' p50, in ms | 69, 69, 69 | 56, 64, 69 |
| pacs.008 a second | 2,720, 2,735, 2,798 | 2,868, 2,821, 2,852 |
| Their p50, in ms | 1,616, 1,777, 1,238 | 1,003, 998, 972 |

Over all six, the scale model's worst window averages 408 ms against 405, which is within its noise. ISO 20022 is the clear cost: about 3% of its rate, and so a longer queue at the rate offered.
