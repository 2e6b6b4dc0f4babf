# 1250. Only the view's budget left the pipeline empty

**Problem.** On real machines, 24 validators settled 200,000 transfers a second while half idle, at a rate that swung twofold. We had inferred that the leader's caps were the cause, and had not measured which.

**Method.** `epochal-sim load`, in three sites 80 ms apart, with 1 Gbit/s from each host to each other site, 400 clients, and a line printed for each proposal. Every simulated node does all its work, so 150 seats at
500,000 a second do not fit in one machine. Nine seats stood in for them, with the budget of 150. Each row is one run of a few seconds, at the code just before 33d1d0db. A rate above the offer is a backlog draining.

| Seats; time that work takes | Offered | Budget | Settled | p50, ms | Busiest resource |
|---|---|---|---|---|---|
| 9; 100% | 250,000 | 32 MiB | 257,000 | 211 | |
| The same | 250,000 | That of 150 seats, 6.8 MiB | 270,000 | 287 | |
| 9; 50% | 500,000 | 32 MiB | 535,000 | 218 | The executor, 67% |
| The same | 500,000 | 6.8 MiB | **348,000** | 1,027 | |
| 9; 150% | 400,000 | 32 MiB | 233,000 | | The executor, 94% |
| 9, with two cores each; 130% | 150,000 | 6.8 MiB | 108,000 | 1,211 | The cores, 92% |
| 150 on 36 hosts; 100% | 100,000 | 6.8 MiB | 101,000 | 266 | |

**Our guess was mostly wrong.** With the block size limit, the forwarding windows, the allowance, the pace and the queue lost at each change of leader all in place, quick machines settled 500,000. In an overload
some resource was over 90% busy. So we stopped the runs that lifted those caps one at a time. A change of leader does stop proposals for 130 to 220 ms in every 550 to 900, but the executor's queue covers most of that. It sets the p99, and not the rate.

The simulator does not reproduce the real machines' idleness. They differed twofold in speed, so the slowest executor in a quorum may have been full while the mean was not. That was not measured.

## The budget follows the turnover

| Option | |
|---|---|
| A fixed 32 MiB or more | It brings back the halt of [293](293-kept-behind-by-many-seats.md) |
| Double after each full term | Byzantine leaders in a row would raise it for each other |
| **Twice what leaders with a blocking set each committed in their latest turns** | Chosen. The fourth row became 425,000, 593,000, 555,000, 610,000 and 533,000 in successive seconds |

- Voters allow the highest of the last three figures, since a leader fixes its budget before the last turn has committed.
- A voter that restarts knows no turns, and refuses what the others allow. If a third did, views would fail for a whole rotation. So four failures make everyone forget. Only a unit test covers that.
- The figure outlasts a close, and so now does the rate that sizes blocks.

**The price.** A doubling takes a third of a rotation, which we compute to be about 15 s at 150 seats. So a large committee cannot reach 500,000 in 2 s. And attackers who stuff honest leaders' blocks can raise the budget to 32 MiB before they
keep a validator behind. No scenario does that yet.

## Afterwards

| With site relays and the beat | Settled | p50 | p99 |
|---|---|---|---|
| 24 seats at 200,000, through a close | 206,000 | 204 | 372 |
| 24 seats at 500,000 from idle, with work at 50% | 282,000, 631,000 and 499,000 in the first three seconds | 241 | not drained |
| 150 seats at 100,000 | 102,000 | 219 | not drained |

In the simulator a new epoch's first block leaves 7.8 ms after its leader enters the epoch, where [1099](1099-a-header-ahead-of-every-carried-block.md) saw 21. It is made at once, and waits for its signature to be recorded. We changed nothing there.
