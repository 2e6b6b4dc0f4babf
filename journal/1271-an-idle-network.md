# 1271. An idle network rests, and its read gates doze

**Problem.** An idle validator among 150 took 4 to 5% of a core, for nine blocks and 164 pings and pongs a second. A block costs each validator about 4 ms, so 1% allows about one a second, and few messages.

**Now** it takes 7.9 ms a second, cosigner included: 150 real validators on four shared cores, over 21 s without a payment or a probe, in one run. The ordering thread has 3.8, peers 1.7, the cosigner and its link 1.3, and the API 0.5.
The old code does not start on those cores ([1270](1270-why-500-never-started.md)), so its figure is from an earlier profile. One payment a second is not idle: it makes about five blocks.

Both changes apply only above 32 seats. A smaller committee spends little, and keeps its quicker rotation.

## The gate

We built the first two options of [1012](1012-the-gate-without-chatter.md). The rule for opening is the same, and only the asking has changed.

- With no read in two turns, a node stops asking, and its gate lapses. The next read waits one round trip, and is not refused. So does a request that is about to be declined for good.
- It asks the heaviest seats that make a quorum and a twentieth, and all only if that fails.
- `status`, `/ready` and `/metrics` count as reads, since operators switch nodes off on their word. The node's own watchers ask every second, and do not count.

While clients read at every validator, pings still grow with the committee, and a simulated validator among 150 sent 134 pings and pongs a second, not 170. Signed statements from a collector would end that, for a new signed message and some 550 signature checks in each period at 1,000 seats.
A random sample would turn the guarantee into odds, and one dead seat in it would bring back the pings to all. Neither is built.

## Lulls

| Option | Verdict |
|---|---|
| Longer `term_ms`, `heartbeat_ms` and `timeout_ms` | A dead leader then costs the next payment seconds |
| No blocks at all | Holds expire and epochs close by block time, and three seconds without a commit begin a hearing |
| Idle terms of 2 s | Two blocks each, which is too many |
| **Stop the view's clocks for 2 s after each commit** | Chosen. Six blocks in 8.4 s, and the usual timeouts from the moment that anything waits |

Only the node that holds a request knows that work waits, and it cannot time a leader out alone. So it sends `Wake` to all. Whoever is woken and sees no block tells the leader, or a Byzantine peer could fail every honest view by waking all but its leader.

| The next payment, in ms, with 34 seats 10 ms apart | Leader killed | Silent | Answers only pings |
|---|---|---|---|
| `Wake` only once a block is overdue | 124 | 422 | 630 |
| `Wake` within 25 ms, after 2 s without requests | 130 | 347 | 555 |
| The limit that small committees are held to | 180 | 360 | 560 |

**What failed.** A woken leader at first sent its overdue empty block before it had checked the request, which cost the first payment two paces. And a term of 10 s was longer than two fault tests wait for one.

**A hole that we nearly left.** The gate takes "a quorum is in my view" to mean "recently", since views were short. A node that had entered a resting view without the last commits of the view before could have answered from them for 8 s longer.
So a pong says how far its sender had committed when it last rested, and counts only for a node that knows as much. A transfer in the present view needs no such rule, since those who vote for it rest no more.

**Announced votes**, by which operators see validators that are in no QC, went to all every 2 s. The period is now 60 ms for each seat. So at 150, a validator that freezes and stays connected reads as voting for 15 s, not 8.
