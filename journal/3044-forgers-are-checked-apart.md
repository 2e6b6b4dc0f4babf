# 3044. Forgers are checked apart

**The problem.** One forgery fails a batch of signatures, and the whole batch is then verified singly, at several times the cost. A leader's job mixes every member's requests, so one forger could spoil every job.

**The change.** A node remembers which members have forwarded it a forgery, until it restarts. Their requests make a second batch within each job.
They are still verified and placed, so a member that is suspected by mistake loses nothing. The scenarios that load a leader with forgeries still do, which was the trouble with [the ban](1262-a-budget-for-fetches.md#what-is-left-of-k20).

| Simulated, one seed | No forger | Before | Now |
|---|---|---|---|
| Worst window's p99: ten seats, of which two tell `bad-requests`, with a surge from 30,000 to 90,000 a second | 270 ms | 492 ms | 337 ms |
| The longest wait in K20's test of many forgeries, whose limit is 5 s | | 18.5 s | 9.7 s |

K20 stays open. The forgeries themselves are still verified singly, on a host that has nothing to spare.

## A wrong guess about slow replays

On real machines that lose much of their time to steal, a few nodes replayed 13,000 to 25,000 entries a second while the log grew by 30,000, and 31,000 to 64,000 once the load had stopped.
We guessed that they were checking the signatures of new blocks, on which they could not vote. A rule against that changed nothing in the simulator, since a node that replays assembles no block.
It does verify each new header and QC. In the simulator its ordering thread then took up to 70 to 80% of a slow node's only core. Skipping those was not tried, because a laggard may be a relay.
