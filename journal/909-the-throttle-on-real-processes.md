# 909. The throttle on real processes

[The throttle](655-a-throttle-for-a-newcomer.md) had run only in the simulator. It began, ended and lost nothing.

**The runs.** `epochal-lab run` at fd2fe73b, with four validators and 15,000 transfers a second on two cores. A fifth joined, reached the head, and was then paused.

| The newcomer then | The throttle | Its roll call | Longest wait |
|---|---|---|---|
| Resumed after 12 s | Began 0.3 s later, and ended within 6 s | Seated | 4.0 s |
| Ran for 18 ms in every 300, for 28 s | Held the log to about 8,000 a second, and ended within 8 s of the close | Waited for 15 s. Seated | 39 s |
| Ran for 60 ms in every second, for 58 s | Held it to about 9,500, and ended after 40 s, while the newcomer was still slow | Waited for under 4 s, and closed without it. The next one seated it | 35 s |

The checker passed all three, with 3.7 million transfers, none unresolved. Receipts never stopped for a second, and each backlog cleared at over 20,000 a second.
The third newcomer probably let 1.5 s pass between two reports that it lags, which ends the grace. In the second run it stayed behind in its seat until the backlog had cleared, as [a seat may](199-a-crowd-on-eight-cores.md) where processors are short.

The waits of over 30 s are [S51](891-a-paused-newcomer-throttles-the-log.md), which is open and has its test.
