# 3080. Gathering is clocked by the work that waits

## The problem

[2930](2930-the-calm-tail-is-gathering.md) traced the main job's calm tail to the API's gathering. Its period was half of a stream's latency, times how full its thread was. Between distant sites a calm call takes 200 ms,
so a thread that was half idle held calls and receipts for up to 96 ms each.

## The options

| Option | Verdict |
|---|---|
| Take three round trips off the latency, as 2930 proposed | Not built. The shell would have to learn the round trip, the latency would still include the hold itself, and a thread at 50% would still wait 20 ms |
| Take each stream's least latency off, as delay-based congestion control does | Not built. The least moves by 80 ms when the leader does |
| Follow the thread's busy periods alone | It lost where the whole machine was short of processors, as below |
| **Follow those, and the workers' wait for a processor** | Chosen |

Gathering saves only processor time, so it should begin only when work waits for a processor. A thread rests for 4 ms when it has run out of work. If it is busy for a part *u* of the time, it then works for 4*u*/(1 - *u*) ms in a row.
The period is twice what that exceeds 4 ms by. So it is nothing up to 50%, 7 ms at 65%, and 24 ms at 80%. To that we add sixteen times what the workers' wait exceeds 0.3 ms by. Neither gain was tuned.

## What it gains

Five validators at three sites settled 40,000 a second with `--threads 2`, the SDK and 2,000 clients. Release builds ran alternately for five seconds on a quiet 32-core EPYC without IFMA.
Both had the lab's delayed links ([3081](3081-clients-and-their-sites.md)), and the second also had the changes of [3082](3082-an-entry-node-waits-for-memory.md).

| | Before | After |
|---|---|---|
| p50, ms | 240, 224, 220 | 162, 220, 221 |
| **p99, ms** | **385, 339, 367** | **245, 255, 256** |
| The API's µs for a transfer | 52, 48, 44 | 50, 48, 47 |
| Four deployed validators that are offered 500,000 a second: thousands settled | 109, 139, 155 | 139, 183, 155 |

The leader's site differs between runs, which moves the median. The next runs changed only the rule. They were on a busy 32-core EPYC with IFMA, built without link-time optimisation, with the SDK and 2,000 clients. The first three rows have the rule for busy periods alone, and the machine had cores to spare.

| Load | Before: p50 / p99, ms | After |
|---|---|---|
| Five validators, three sites, 30,000 a second, `--threads 2` | 194 / 217 | 193 / 208 |
| The same, with a leader beside more of the clients | 126 / 245 | 124 / 206 |
| Four validators, 120,000 a second, with one API thread each, over 80% busy | 60 / 113 | 58 / 99 |

The API's time for a transfer rose by 3% at most. This processor is faster than that of 2930, so its threads were under half full and there was less to gain.

Four deployed validators were then offered 200,000 a second while builds took half of the machine. They settled 67,000 to 85,000. These are µs for a transfer, in two runs each.

| Rule | The API | The clients |
|---|---|---|
| Before | 32, 35 | 68, 77 |
| Busy periods alone | 38, 47 | 80, 96 |
| With the workers' wait | 34, 31 | 72, 69 |

## Wrong guesses

- **That a thread's own busy periods would show a starved machine.** Each of three API threads ran for a quarter of the time, and so looked as if it had room.
- **That the first runs showed a loss of 150 ms.** The two builds had inlined the signature verifier differently. Without link-time optimisation it takes 20 µs in place of 4, unless its crates are built as one unit.
