# 1105. The main job without the throttle, and with cosigners

**The question, written before the runs.** With [the throttle gone](1010-serve-a-newcomer-faster.md) and [a cosigner for every validator](1071-a-cosigner-for-every-validator.md), is the main job's
worst-window p99 under 650 ms, with every newcomer seated? It was 12,545 ms at 1b93e7e4. One machine cannot say: 150 validators at 30,000 transfers a second need over 120 cores, and it was on
crowded machines with 2 GB of state that 30 newcomers fell behind by themselves. So the set-up is the earlier one, 36 machines of eight cores and three for the load, and there are three runs.

**The answer is no.** Every newcomer was seated and the checker passed, but the worst window was 907 to 1,060 ms. The last column is a control on the same machines, made afterwards with the third run's seed. On other
machines that commit had given 565 to 664, with a p50 of about 290. [The performance page](../docs/reference/performance.md#the-main-job) has the command.

| | 5bafe038: seed 4301 | 4302 | 4303 | d881327: 4303 |
|---|---|---|---|---|
| Worst-window p99, ms | 907 | 929 | 1,060 | 718 |
| The second in which that window began, about | 97 | 4 | 55 | |
| p50 | 382 | 370 | 387 | 340 |
| The median second's p99: before the joins | 629 | 751 | 526 | 493 |
| While newcomers copy (10 to 52 s) | 738 | 573 | 685 | 554 |
| While they replay (52 to 70 s) | 790 | 629 | 875 | 542 |
| Afterwards (70 to 100 s) | 726 | 610 | 673 | 507 |
| Around the close (100 to 106 s) | 902 | 652 | 915 | 597 |
| Transfers that were retried | 792 | 795 | 1,120 | 232 |
| CPU for a transfer at each validator, µs | 23.5 | 23.6 | 23.4 | 20.8 |
| Of which the cosigner | 0.54 | 0.56 | 0.53 | |
| Cores of a machine's five executors (70 to 100 s) | 0.97 | 0.94 | 0.98 | 0.63 |
| Of its workers | 0.73 | 0.72 | 0.72 | 0.79 |
| Messages that a validator sends in a second | 2,886 | 2,970 | 2,764 | 3,097 |
| Cores of eight that the host withheld (steal), the mean validators' machine | 0.8 | 0.7 | 1.0 | 0.9 |

## Where the rest goes

**The collapse is gone.** Once the clock had started, the only timeouts were those of eight validators in the third run's first seconds. In the second run one validator saw no quorum for 4 s, for a reason that was not found.
A fourth run of 30 s, with no join at all and with `RUST_LOG=info,blocks=trace`, had a p50 of 349 and a worst window of 683. So the steady state alone misses the target, and the handover adds to that.

**Part is the machines.** The control misses the target too. In the traced run, a block's steps took this long, by how much the host withheld from the validator's machine:

| p50 and p99, ms | Under 0.5 cores (9 machines) | Over 1.5 (12 machines) |
|---|---|---|
| From whole to checked | 8, 63 | 20, 135 |
| From checked to voted, with both syncs and the cosigner | 5, 33 | 12, 97 |
| From voted to executed | 6, 41 | 12, 179 |
| At the leader, from published to certified | 143, 186 | 154, 214 |

A client gets its receipts from one validator, so those on starved machines would fill the slowest hundredth. That is an inference, since the lab does not record which validator served a transfer.

**Part is probably the code.** With as much steal, the control's p50 was 30 to 47 ms lower and its worst window 190 to 340. It is one run, and not three alternating ones. The only kind of thread that has grown much is the executor,
by 2.2 µs a transfer, and every receipt waits for it. The likely cause is 34db591b, which keeps a hash of each account's feed in the state, so that feeds can be proved. It was not switched off to check.
The next things to try are hashing feeds off the executor's thread, and letting a client leave a validator that executes late.

## Wrong guesses, and what failed

- **The load's machines.** One of the three lost up to four cores to its host, and carried a third of the clients. Without its clients the worst windows were still 846, 925 and 1,125.
- **Steal, second by second.** Its mean over the machines hardly predicts that second's p99: the correlations were 0.0, 0.45 and 0.0. Which machines are starved may matter more.
- **Chatter.** We expected the read gate's pings to show. Among 2,900 messages a second they do not, and the control sends more.
- **A run that never began.** The first try at the third run gave each host its own present time as `--start-at`. The hosts founded two networks, and neither had a quorum. Every host needs the same value.
