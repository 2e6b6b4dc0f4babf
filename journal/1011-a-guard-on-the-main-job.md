# 1011. A guard on the main job

**The problem.** Hundreds of fixes landed after the main job was last run, and [one of them](1010-serve-a-newcomer-faster.md) made it twenty times slower. The job needs 36 machines, so nobody ran it. What was measured
instead had no join. The lab also passed a run in which no newcomer was seated, so a change that kept them all out would have looked like a gain.

**The choice.** The lab fails such a run, and there are two small models of the job.

| | What it sees | What it cannot see |
|---|---|---|
| `sim/tests/scenarios/main_job.rs`, in `make test` | Any rule that makes payments wait, with no noise | Real costs: it charges from a table |
| `bench/main-job` | Real threads, disks and signatures | What happens only at 150 seats. Its figure moves with the machine, so it sets no limit |

Both pause their newcomers after these have reached the head. In the real job 30 newcomers fell behind by themselves, on crowded machines with 2 GB of state. Two on one machine do not, and a model that relied on
a shortage of processors would measure the machine. Each model checks that its newcomers did sync the state and did fall behind.

| Worst-window p99, ms | 1b93e7e4 | Without the throttle |
|---|---|---|
| In the simulator, which allows 450 | 3,275 | 306 |
| `bench/main-job` | 10,664 | 2,798; 733 |
| Four validators at one site, and one paused newcomer | 5,171, on a quiet machine | 790; 648; 354 |

The real runs shared 32 cores with compilers, at load averages of 25 to 60, so they show the regression and are no measure of speed. Only the last figure of each cell is with hedged requests. At load averages
of 70 to 175 neither build carried the load: the script failed three times of three, and the small run took 46 s with both.

**Counting messages.** Between 2c17eeb and a5f8e55 the messages of a validator among 150 rose from 155 to 247 a second, and no test noticed. A total would hide that in a small committee, where votes and forwarded
requests dominate, and where some kinds even fall as seats are added. So the test counts each kind among 12 and among 48 seats, and bounds the slope: messages a second for each further seat.

| Kind | Among 12 | Among 48 | Slope | Budget |
|---|---|---|---|---|
| `Ping` | 17.1 | 49.8 | 0.91 | 1.1 |
| `Pong` | 18.5 | 54.9 | 1.01 | 1.1 |
| `Shard` | 0 | 19.1 | 0.53 | 0.7 |
| `Certificate` | 203 | 211 | 0.21 | 0.3 |
| `Answer`, `Challenge`, `Report`, `Timeout`, `CheckpointShare`: once to each seat in the run | 0.9 | 3.8 | 0.08 | 0.1 |
| `Block`, `Vote`, `Forward`, `Collect` | 670 | 532 | none, or falling | 0.1 |

A new kind that goes to every seat more than once in ten seconds fails it. More messages of a kind that falls could still hide.
