# 3220. Why liars cost so much more among 150

## The problem

With a quarter of the stake lying, 150 real validators held transfers for 37 s, where 48 simulated ones had held them for under 2 ([3002](3002-following-the-bottleneck-on-many-machines.md)).

## What the run's records showed

**The blocked links and the laggards were a false trail.** Six liars told `crowd`, and each drew 3 GB of history to its host in 45 s. They and the honest validators that shared their hosts were the tenth that fell behind.
The blocked sockets were probably those that led to them. Their clients had moved.

**Bad leaders took about a third of the time.** One that withheld its blocks cost about a second, and one that was slow and censored cost 2 to 2.7.

**Honest leaders stepped down after half a second,** though nobody but liars had objected and their tenure is two. Leaders spent 19% of their time at the view's budget. That is 1 GiB divided by the seats, so 7 MB or 50,000 transfers among 150, and 22 MB among 48.
A leader earns more only until somebody objects, and the liars did so at once. So under a backlog each honest term was short, and a bad leader came three times as often. The network then settled about as much as it was offered.

**The longest waits all ended when the load did.** Their transfers had waited at the client and in the entry node, so some busy client was being served at a trickle. A node's window is what it has had placed within about 800 ms.
The first block after a stall emptied that record, so the window began again at its floor of 512, and the next stall came before it had grown.

We think that neither is a regression, since rotation has the same budget and the same window, and shorter terms. We did not run 486dc0ef to confirm that.

## The model

The simulator has both mechanisms, and missed them only because it was run at 48 seats. At 150 this load would take it about half an hour, so we gave 24 seats the budget of 150, the same sum of floors, and one bank with a third of the load.
That takes two changed constants: `FOR_ALL_SEATS / 150`, and a `FLOOR` of 3,200. Six of the seats told the lies of `bench/events/many-lies.csv`, except `crowd`. There were no storms of resends.

```sh
testing/sim/variants/fast load --validators 24 --stakes 100 --round-trip-ms 80 --local-round-trip-us 2000 --accounts 20000 --cache-mib 1024 \
  --large-state --threads 4 --busy-banks 1 --clients 600 --cpu-percent 250 --steal-percent 6,2,25,8,4,12,3,6,20,5 --message-us 50 \
  --tune pace_us=20000 --warm-up 1 --rate 30000 --seconds 24 --burst 5:5:90000 --events LIES.csv
```

It has the real run's shape: honest terms of under a second in the surge, and a tail that lasts until the backlog is gone.

| | Worst-window p99, in ms | The longest wait |
|---|---|---|
| Before, three seeds | 9,892, 9,701, 9,013 | 12,073, 11,222, 10,249 |
| Leaders earn in their first second, one seed | 3,500 | 4,338 |
| That, and the window is the largest of five seconds, as BBR's is | 5,653 | 6,674 |
| That, and the window leaves stalls out instead | 2,916 | 3,761 |
| The first form below, with [3221](3221-hiccups-and-swamped-nodes.md), three seeds | 3,031, 2,787, 3,756 | 3,877, 3,063, 4,359 |
| **As built** | **3,049, 3,435, 2,600** | **3,715, 3,832, 4,139** |

Which liar leads in the surge differs from run to run, so one seed cannot rank the windows. The variants are switches in eccb573d.

## The decisions

**A leader earns in its first second, whoever objects.** An objection stops the earning for the sake of a validator that is kept behind. But that validator spends its patience before it objects alone, and liars do not object to their friends.
So a Byzantine leader has always had that second, and only honest ones lacked it. Voters allow a quarter more, since the leader may have entered the view late.

**A stall counts for at most a third of the window's horizon.** That holds while a node has a backlog and none of it is placed, so a censor's own blocks do not hide the stall. The largest of five seconds would also have lengthened the leader's queue in every overload.

Our first form did that for any window, and also left stalls out of the time for which a queue has stood. The starved bare quorum of [R904](bugs/R904-a-starved-bare-quorum.md) then failed its test, and its longest waits grew by a tenth over six seeds.
There every block is late, so the record was stretched for good. The rule now applies only to a window that is above its floor, and that scenario's figures are about as they were.

## What is left

**The target of 2 s is missed.** What remains is one bad leader's turn. Once leaders report backlogs the short term is 1.4 s, and a censor that a quorum objects to still gets that and its grace, which is 2.1 s or more. The backlog then takes up to a second to clear.
Voters could give such a leader less. But liars and one honest objector make a quorum, since all the others join. They could then hold honest leaders to terms that are too short for a backlog, which is worse than rotation.
Counting only those who found fault themselves might avoid that, and was not tried.
