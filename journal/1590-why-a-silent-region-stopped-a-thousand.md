# 1590. Why a silent region stopped a thousand validators

**Problem (O136).** With 28% of the stake frozen, [a thousand validators](1360-a-thousand-real-validators.md#the-silent-region) settled an eighth of their load. We had blamed a want of processors, and the read gate.

**That guess was wrong.** That run had logged when each validator saw each block, and voted for it. Through the collapse the median machine was 34 to 48% busy, against 68% before, and four votes in five still came within 0.4 s.
But the quorum could spare only 5% of the stake, and Zipf's law gave the four heaviest live seats 6.7, 4.5, 3.3 and 2.7%. Duties are drawn by stake, so each of those sent 1.1 GB where a light seat sent 24 MB.
And every remedy for a slow view fell either on them, or on all links at once.

| Second | What the logs show | The cause, by our reading of the code |
|---|---|---|
| 71 | Three leaders in a row are frozen. The seat with 2.7% falls 2 s behind, and casts no vote for nine seconds. Its host has lost half its time to other tenants | As a collector it sends each TC, of about 60 KB, to 200 seats. It also relays shards |
| 74, 76 | Two views time out while they are committing | Rounds now wait for stragglers, and outlast the leader's grace |
| 79, 93 | Most seats vote for an empty block within 0.3 s, and its QC takes 2.5 s | The leader solicits, and first sends its TC to every seat: 60 MB |
| 84 | A commit ends a stall, and the next block never gets its QC. Machines resend 3,000 to 6,000 TCP segments in 2 s, against about 50 | Every node pings every seat at once, for its hearing. That makes the next stall long enough for another |
| 88 | Two whole sites hold a block and do not vote for it | Probably the view's budget. Eleven failures had shrunk it to its least, and sites can count them differently |

## What we changed

All but the first act only above 256 seats.

| Change | Evidence |
|---|---|
| The Rust SDK leaves a silent stream after 1 s. Its limit had followed the commits' latency, up to 3 s, and 6 s on a new stream | Those two add up to about the 8.7 s that a transfer waited when small seats froze. That wait began before the freeze, and the log never paused for long. We have no record of that call |
| A collector sends a TC to 13 seats, which pass it on. Pings bring no TC in a young view, and a soliciting leader sends it only to those who ask | About 15 copies from any seat, in place of 200 or 999 |
| Pings to many seats are spread over a second, heaviest first, and stop at a quorum | A twentieth of the burst. A first read after a lull can wait most of a second longer, if stakes are even |
| A node that lags says so every 8 s among 1,000 | 125 messages a second in place of 2,000 |
| Collectors do not relay for their site | Worst p99 4,185 and 3,524 ms, against 4,785 and 3,549. But the first pair also had a longer grace, so this rests on the logs alone |
| Only a term's last blocks are confirmed | p50 904 and 891, against 1,076 and 1,078. On fast machines it **costs** 33 ms, and `confirm = "always"` is the way back |
| A leader's grace has a third round | Tried as a fixed 400 ms: 305 and 330 timeouts, against 483 and 412 |
| A leader solicits up to three round trips later | Longest gap 1,520, 746 and 1,414 ms. With half as much it was 4,302, 1,398 and 4,471 |

Those figures are from one simulated run for each seed, with the other changes as they then stood. Runs differ much, by when a slow seat leads. There are 100 seats in five regions, with Zipf's stakes, of which 28% freeze in a roll call.
They have one core at a third of the usual speed, and every eleventh at a sixth. A message costs 120 µs before that, and the load is 1,000 a second.

| Seeds 1, 2 and 3 | Before | After |
|---|---|---|
| p50 | 1,117, 1,140, 1,097 | 807, 865, 932 |
| Worst-window p99 | 4,334, 3,915, 3,973 | 2,127, 2,003, 3,053 |
| Longest wait | 7,874, 7,005, unfinished | 3,236, 3,894, 6,979 |

## What gained nothing

The first four are in 2ded9a0a, and the last in 4826c4da.

| Idea | Result |
|---|---|
| More blocks in flight. Two of 512 KB cannot carry 10,000 a second once a round takes 0.7 s | Forty overloaded seats settled 16,008 a second against 18,282, and with confirmations 16,773 against 13,150. Below capacity, no change |
| Relays skip silent peers | No change in one seed, and the other ran into an unrelated stall |
| No second probe of a leader that owes an answer | Worst p99 6,331, 5,349 and 4,834, against 6,812, 3,474 and 3,158 |
| A collector whose pongs all come late sends its site no QCs | The same three, against 5,323, 3,496 and 4,889 |
| Forwards wait five paces while the leader proposes nothing | 1,939, 6,695 and 5,348, against 2,127, 2,003 and 3,053 |

We also let the solicitation wait for one more *measured* round. But a solicited round includes that wait, so it grew until no view finished, and a scenario caught it.

**What is left.** A slow leader still reads a forward from every seat in each round, and can be swamped for seconds. If the quorum then needs its vote, the next view waits too.

## On many machines

**The question.** The simulator loses no packets in a burst, and its TCs are a tenth as long. Do 1,000 real validators now keep their rate through the same freeze, and complete the handover?
And do they carry 30,000 a second while fifty join and fifty leave?

**Both runs finished with every transfer settled and no wrong answer, and both missed their targets.** They ran once each, on 120 machines of eight cores and five more for the load. These had IFMA, which those of 1360 lacked,
and a transfer had meanwhile become cheaper. So the gain is not the changes' alone. A few machines again lost half their time to other tenants.

```text
epochal-lab host … --sites 5 --validators 1000 --concentration zipf --accounts 200000 --threads 1
    --seed 31 --rate 10000 --seconds 78 --burst 0:16:0 --drain 6 --events bench/events/thousand-silent-region.csv
    --seed 32 --rate 30000 --seconds 48 --warm-up 3 --drain 10 --events bench/events/thousand.csv
```

**30,000 a second.** No view failed. A validator used 0.4 cores, the roll call took 16 s and the pause 587 ms. The worst window, 5,113 ms, began with a leader whose machine had lost a third to a half of its time.

**The silent region.** The close came 35 s after the call, under load. A frozen leader now costs 0.2 s, where it had cost up to 1.3, and the median machine never resent over 30 segments a second in any ten seconds.
But eight views in a row failed from second 36, and transfers waited up to 21 s.

**Eight of the fifteen live leaders that followed a TC failed too,** and no other live leader did. Mostly the first, empty block had its QC in 0.2 s, and those with requests had none for a second or more.
We suspect our own change. A relay drops a shard of a view that it has yet to enter, and a TC now takes a hop longer, while the collectors who make it first no longer relay. The site must then fetch the block.
We logged neither shards nor fetches, so this is not proved. A relay now keeps such a shard until its view begins. With a late TC, 58 of 60 simulated seats had fetched the block, and now none does. The thousand have not been run again.
