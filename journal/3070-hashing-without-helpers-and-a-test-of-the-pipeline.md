# 3070. Hashing without helpers, and a test of the pipeline

## Hashing without helpers lost

**Problem.** In a surge on virtual machines, the threads that help with [a block's hashing](3060-hashing-one-block-while-the-next-runs.md) waited 1.25 cores to do 0.32 of work, and a block took 180 ms from checked to executed. The guess was that each fork waited for a helper which had lost its core.

**Tried.** Commit f8638da6 hashes with no helper while the workers' `Contention` is high, and forks only for 16 parts or more. Everything ran on a 32-core EPYC whose load from other work was 150 to 250.

These are µs for a transfer in `transfer_cost`, with 64M accounts and two hashers. Each cell has two runs at ordinary priority, and then one ahead of the other work.

| Block | By the clock, alone | With three helpers each | Processor time, alone | With helpers |
|---|---|---|---|---|
| 1,000 | 4.11, 6.59; 2.12 | 4.07, 5.39; 2.43 | 4.75, 5.90; 4.69 | 5.96, 6.99; 6.17 |
| 4,000 | 3.86, 3.62; 1.47 | 3.02, 6.68; 1.10 | 4.01, 4.27; 3.53 | 4.31, 4.44; 4.07 |
| 12,000 | 2.83, 1.93; 1.05 | 2.89, 2.03; 1.00 | 3.25, 2.37; 2.67 | 3.40, 2.72; 3.20 |

So helpers cost 4 to 32% more processor time, and neither way is steadily quicker. The next table has four validators with `--threads 8` on six cores, at 170,000 a second in requests of eight, for 8 s. One build had a switch for each change.

| | Ms from checked to executed | p50 | p99 |
|---|---|---|---|
| As it is | 48, 74 | 379, 536 | 626, 777 |
| Alone while contended | 49, 69 | 351, 441 | 557, 677 |
| Forks only for 16 parts | 71 | 486 | 754 |
| Workers at nice 5 | 45 | 375 | 525 |
| Alone, and workers at nice 5 | 50 | 410 | 590 |

Two runs of one setting differ by more than the settings do, so **nothing was changed.** Virtual machines may differ, and the commit was not tried on them.

- **Wrong guess: that the helpers' wait was lost work.** They waited 2.3 cores here to do 0.06. An idle thread of Rayon yields 32 times before it sleeps, and the kernel counts that as waiting for a core. Without helpers the figure goes, and blocks are no quicker.
- **A trap.** With several networks side by side, hashing alone looked up to twice as slow, and four hashers did not help. Networks in one scheduling group share its weight by their runnable threads, which probably favoured those with yielding helpers.

## Parity keeps up with a faster log

The scrub made parity at 80 MiB/s at most. It now takes one more step between pauses for every four segments that wait, up to four steps. A close leaves too few segments to hurry it.
In a model with 10 ms a step, a log of 135 MiB/s leaves at most 12 segments without parity after an hour. No real node was run at that rate.

## What a tester of the executor tried

No wrong result was found in the pipeline, the scrub, the pruning, the parallel start or the stagger. No rule reads or writes a feed, the new rules of the scheme included.

| Trial | Result |
|---|---|
| Three runs of `epochal-lab run --deployed --two-phase`, of 0.9 to 4.2M transfers, with pauses, kills, a wipe and closes. Two were `--keyed`. Two had a join, an isolated leader, a kill of all, and nodes with 1 to 16 threads and caches of 8 to 2,000 MiB | Every promise kept. The machine was too crowded for the last two to carry their rates |
| Two nodes from before the pipeline beside two with it, on protocol 3, with requests of 1,000 transfers | The same roots, through pauses, a kill and a close |
| Starts with 1 and with 16 threads over 32 segments: rotten sectors, rotten or missing indexes, 600 kB overwritten, a missing segment, and rotten page hashes | The same outcome with both. Only the missing segment needed peers |
