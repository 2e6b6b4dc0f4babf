# 3000. Where the time goes in the main job

**The question.** One machine cannot run 150 validators at the main job's rate. On separate machines, which stage sets a typical transfer's wait and which the slowest's, how far is each from its limit, and why are the last validators last?
The same machines are then pushed to 200,000 a second, to see what fills first.

**The tool.** Each earlier trace was a build that we threw away, and none worked across machines, whose clocks differ by tens of milliseconds. `epochal-lab --trace` now keeps it: the nodes log their stages without waiting for the write, and the lab measures each host's clock against the first load host's.

## The first table

This is bda5a6a7 less its last edits to the lab, so the node is that of 2f0f3bd6. **Each case is one run.** The checker found no wrong answer in any.

**The machines.** 60 held the validators, two or three each, and six more offered the load. Each had eight virtual cores of an EPYC with IFMA. The three sites were 80 ms apart, with 1.25 Gbit/s from a machine to each other site.
Traffic went through tunnels, which took about 0.5 of a machine's cores. The median host withheld 8% of its processors' time, a tenth of them over 33%, and the worst 45%.

```
epochal-lab host … --validators 150 --deployed --trace --accounts 64000000 --threads 4 \
    --seed 3001 --rate 30000 --seconds 115 --events bench/events/tidewater-handover.csv
```

The median was **313 ms, against a limit of 151.** The worst window's p99 was **973, against 164.**

**How the limit is counted.** A transfer needs four one-way hops of 40 ms: to the leader, the block, the votes and the confirmations. A third of the clients are in the leader's site and save the first, which gives a mean of 147.
We add 4 ms for the client's own round trip, and nothing for computing, disks or batching. No protocol that bears a third of faulty stake commits in fewer than three hops from its leader.

| A transfer's step, in ms | Limit | Typical | Slowest 1% | Slowest 1% of the worst window |
|---|---|---|---|---|
| From due until the entry node has it | 2 | 6 | 28 | 4 |
| Until that has checked it and sends it on | 0 | 19 | 61 | 34 |
| Until the leader that places it has it | 27 | 37 | 131 | **339** |
| Until that has checked it | 0 | 7 | 83 | **164** |
| Until it is in a block | 0 | 22 | 88 | 87 |
| Until the leader sends the block | 0 | 5 | 36 | 54 |
| Until the block is certified | 80 | 118 | 161 | 168 |
| Until the entry node has the receipt | 40 | 87 | 211 | 182 |
| Until the client has verified that | 2 | 12 | 50 | 8 |
| In all | 151 | 314 | 847 | 1,040 |

| A median block, in ms from its proposal | Half of the validators | 90% | The last | The step's mean at the first 90%, and what it is |
|---|---|---|---|---|
| Has the header | 46 | 57 | 126 | 40, sending |
| Has the payload | 51 | 72 | 1,532 | 7, sending through relays |
| Has checked it | 63 | 113 | 1,116 | 16, computing |
| Has voted | 76 | 175 | 8,860 | 38, the disk and the cosigner. The median validator takes 13 |
| Has executed it | 71 | 170 | 2,288 | 14, computing, beside the vote |
| Has committed it | 213 | 241 | 2,434 | 147 from executed, waiting for two rounds of the others' votes |

The rows are not over quite the same validators, since one that is far behind skips stages. This first version of the tool counted a later vote for the blocks that a validator had skipped, so the row of votes is too slow beyond the half.

**Up to the 90%, the machines mostly waited.** Of a block's 224 ms at a mean validator, 21% was its way there, 13% computing, and 66% waiting for a quorum, which includes the validator's own two signatures.
A follower took 0.86 cores in its own code and 0.26 in the kernel. Hosts were half idle, and idle for the disk 2% of the time. Yet a node's threads also spent 1.33 cores waiting for a core, because waking an idle virtual core is slow. So each hop between threads costs milliseconds there.

**The last ones were on slower machines.** The eight that were most often in the last tenth were all on three hosts that withheld 34 to 45%. They did no more work than the others. The long tail is 2.2 s, and no quorum waits for it.
It reaches a client only if that one enters at such a node, or if such a node leads or unseats the leader.

**The worst window was a chain of leaders.** Five followed one another in ten seconds, and three of them were on hosts that were 72 to 74% busy. The slowest transfers lost 339 ms in getting to the leader that finally placed them.

## Pushed to 200,000 a second

The same machines settled only **88,000 a second,** and 781,000 of 6 million transfers had no receipt 25 s after the load had ended. A step from 30,000 to 80,000 already gave a p99 of 5.7 s.

A validator took 19 µs for a transfer, twice what it takes on a quiet machine. With three to a host, these machines could carry about 120,000, so the run says little about the target. It does show what fills first:

- The executor's thread took 3.6 µs for a transfer, with 64 million accounts. It held requests back 43% of the time. Its hashing threads waited 0.41 cores to do 0.09 of work.
- The leader changed 17 times in 25 s, although most leaders' hosts withheld under 5%. So an overload still unseated good leaders.
- A tenth of the validators began to check each payload 1.7 s late or more. The network was not the cause: they checked every signature until they were 32 blocks behind, and so stayed there.

## What we chose from it

1. **Coordination first:** a lone objection must not end a term, and slow seats must not lead.
2. **Less to do on the serial threads:** the executor's pipeline, with no fork and join.
3. **The waits for a block** are 41 ms of the typical transfer, since 150 seats get a block every 36 ms.

**A slip.** The first attempt gave `--start-at` a time three years ago. That is also the time of genesis, so every client refused its checkpoint as too old, and the lab ran on for three minutes. It now refuses such a time.
