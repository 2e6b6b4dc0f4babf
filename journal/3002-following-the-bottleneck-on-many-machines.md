# 3002. Following the bottleneck on many machines

**The questions.** After each large change, what sets the main job's worst wait among 150 validators, and what stops 200,000 and 500,000 a second? The method and the limit are those of [3000](3000-where-the-time-goes.md).

Each group of runs had new machines of eight virtual cores with IFMA, in three sites 80 ms apart. All runs had `--deployed --trace --accounts 64000000`. **Each row is one run,** and the checker found no wrong answer in any.
The hosts' noise differs between the groups by as much as some of the changes do, so the steal is given.

## The leader stays (050230d0)

This build complains before it objects, and lacks the executor's pipeline. The median host withheld 12%, and a tenth over 40%.

| Case | p50 | Worst-window p99 | Changes of leader |
|---|---|---|---|
| The main job, 150 on 60 machines | 359 | 1,116 | 3, where there had been 10 |
| The same without a handover, for 20 s, with a block every 20 ms and not 36 | 401 | 1,317 | 1 |
| 60 validators on 60 machines, 200,000 a second for 20 s | 818 | 2,829 | 0 |

The leader stayed, and the figures were no better, on worse machines. One slow newcomer held the roll call for 30 s, so the close missed the load.

**More blocks lost.** They saved 9 ms of waiting for a block, and cost more than that in rounds, since each block is two pairings and two syncs for everyone.

At 200,000, half of the validators had voted after 124 ms, yet the certificate took 256 and the commit 604. A fifth of the validators were seconds behind, so each quorum needed the slowest of the rest. Executors held requests back 56% of the time.

## The executor's pipeline, and the stagger (c69363ab)

The median host withheld 9 or 10%, and a tenth over 23%.

| Case | p50 | Worst-window p99 | Changes of leader |
|---|---|---|---|
| 150 on 60 machines, 30,000 a second for 45 s, no handover | 292 | 462 | 0 |
| 60 on 60, 200,000 a second for 20 s | 357 | 819 | 0 |
| 30 on the 30 quietest, a surge from 30,000 to 500,000 for 16 s | 3,964 | 17,440 | 1 |

**The second run failed in the lab,** because one validator's archive kept falling behind. Its host withheld 55%, and it was itself 32 s behind the log.
Another, on a quiet host, fell behind in the first seconds. It then replayed 90,000 entries a second, while its peers followed 200,000, and had to copy the state. So a replay was slower than following.

**The surge was not followed.** It settled 250,000 to 420,000 a second. At 14 µs a transfer these machines would need all of their eight cores, tunnels aside. But they were only 60% busy, and the executors held requests back 59% of the time.
A block took 180 ms from checked to executed. We blamed the pool that hashes, which waited 1.25 cores to do 0.32 of work. But most of that wait is idle threads that yield, and hashing alone gained nothing (f8638da6) on one machine. So this is not traced.

## A machine for each validator (2dd713cf)

This build also has the cheaper replay. It lacks the later fixes of complaints (R1051 to R1054) and of the SDK's detours (S1052). There were 150 machines and nine more for the load, and each newcomer shared a machine with a leaver.
The median host withheld 9 to 12%, and a tenth over 32%. **These machines differ from those above,** so the gain from 973 to 497 is partly theirs. Nothing here ran beside 486dc0ef.

| Case | p50 | Worst-window p99 | Target | Longest wait | Changes of leader |
|---|---|---|---|---|---|
| The main job | 276 | **497** | 400 | 1,041 | 2 |
| 200,000 a second for 26 s. The leader dies at 10 s, and validator 0 at 20 | 385 | 875 | 2,000, at 500,000 | 3,323 | 1 |
| 200,000 a second for 65 s. 30 join at 2 s, and the close is called at 55 | 620 | **7,268** | 1,000 | 8,748 | 6 |
| On 75 of the machines: 115 validators are down from 5 s to 23 s | 305 | **3,101** | 1,000 | 3,951 | 3 |
| On the other 75: a quarter of the stake lies, with surges and storms | 3,062 | **36,795** | 2,000 | **37,868** | 46 |

### The main job, again

| A transfer's step, in ms | Limit | Typical | Slowest 1% | Slowest 1% of the worst window |
|---|---|---|---|---|
| From due until the entry node has it | 2 | 4 | 50 | 77 |
| Until that has checked it and sends it on | 0 | 16 | 51 | 80 |
| Until the leader that places it has it | 27 | 38 | 75 | 66 |
| Until that has checked it | 0 | 6 | 5 | 5 |
| Until it is in a block | 0 | 21 | 27 | 22 |
| Until the leader sends the block | 0 | 7 | 10 | 9 |
| Until the block is certified | 80 | 101 | 104 | 106 |
| Until the entry node has the receipt | 40 | 75 | 123 | 146 |
| Until the client has verified that | 2 | 8 | 36 | 29 |
| In all | 151 | 277 | 481 | 541 |

| A median block, in ms from its proposal | Half of the validators | 90% | The last | The step's mean at the first 90%, and what it is |
|---|---|---|---|---|
| Has the header | 48 | 54 | 88 | 40, sending |
| Has the payload | 51 | 58 | 285 | 4, sending through relays |
| Has checked it | 58 | 74 | 229 | 9, computing |
| Has voted | 65 | 101 | 205 | 14, the disk and the cosigner |
| Has executed it | 64 | 89 | 425 | 8, computing, beside the vote |
| Has committed it | 183 | 193 | 384 | 129 from executed, waiting for a quorum |

The typical transfer now takes 1.8 times its limit, and the worst window 3.0 times. Up to the 90%, a block spends 23% of its time on its way, 9% in computing and 68% waiting for a quorum. Hosts were 23% busy.
The long tail fell from 2.2 s to 0.19. The eight validators that were most often last were on hosts that withheld 36 to 56%.

**What stands in the way.** Ordering has almost no tail left. The slowest transfers lose their time at the entry node, on the way in and out, and the worst window is when the newcomers start on the leavers' machines. The median holds 37 ms of waiting for the next block, and more blocks lost.

### The misses

- **The handover at 200,000 failed.** No newcomer was ready until the load had ended, after 67 to 81 s, so the close seated nobody. While they copied, a second's p99 was 0.8 to 1.8 s, and later up to 3.7. After the close three leaders followed one another in five seconds, and the slowest transfers took 3.9 s to reach the one that placed them.
- **The mass restart** cost 3.7 s in the second in which all 115 came back, and 0.4 to 1.3 s while they were down. The load generator fell behind too, since the last run was being checked on its host. We did not trace it, or time how soon all were level.
- **The liars are far worse than simulated,** where 48 seats gave 1.2 to 1.7 s, and than the 3.8 to 8 s that smaller runs once gave. No honest leader stayed for over 2.4 s, a tenth of the validators were 40 s or more behind, and only 36,000 a second settled on hosts that were 40% busy.
  Links were blocked on their sockets for 15 times the run's length, summed over a node's links, so perhaps the liars' junk filled them. That is a guess. **We do not know whether this is a regression.**

**A flaw of the tool.** After a close, heights begin again, and stamps of the new epoch can be matched to the old one's blocks. That gives the figures of 100 s or more in the slowest hundredth and in some means of `time.md`. It is inferred from their size.
