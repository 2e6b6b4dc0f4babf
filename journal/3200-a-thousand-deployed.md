# 3200. A thousand validators, deployed

**The questions.** No run of a thousand real validators has had the leader that stays, or `--deployed`, and one machine cannot hold them. Do they get through a handover at 30,000 a second, and through a silent region? What happens at 100,000?

**The run failed, and answered only part of that.** It is one run, at 1bd784cf. A hundred machines of eight virtual cores with IFMA held ten validators and ten cosigners each, in [five regions](../bench/five-regions.csv), and five more offered the load. The median host withheld about 6% of its time.

```text
epochal-lab host … --deployed --sites 5 --validators 1000 --concentration zipf --accounts 200000 --threads 1 \
    --seed 3201 --rate 30000 --seconds 86 --burst 76:10:100000 --warm-up 3 --drain 15 --events …
```

The events were those of `bench/events/thousand.csv`, and then a region froze from 48 s to 63 s. We gave the machines back before the lab had checked the run, so **there is no verdict and no p99.** These are the load hosts' counts.

| When | What happened |
|---|---|
| The start | A quorum was voting 17 s after the nodes had started |
| 30,000 a second | About 26,000 settled at first, and later all but those of one load host, whose backlog kept growing. The others' backlogs were two to six seconds of their load |
| The handover | **It never began.** No request of the governors got an answer |
| The frozen region | The log went on, at about half the rate offered |
| 100,000 a second | **About 25,000 settled** |

**The governors' failure was a bug of the SDK,** [L1101](bugs/L1101-each-connection-parsed-every-certificate.md), or so we think from reading. It also stalled the first load host.

**The delays are not traced, and are worse than [the last run of a thousand](1590-why-a-silent-region-stopped-a-thousand.md#on-many-machines),** which had a median of 811 ms without `--deployed`. The leader changed about every four seconds. Of 17 objections in the logs that we kept, 13 were for requests that were late or passed over.
Hosts were about half idle, but each node had one thread for its work, so a leader or a busy bank's node may have been full. A vast committee exchanges no complaints, so any such node ends a term by itself.

A simulation of the same network was killed for lack of memory, at 40 GB. There was no budget for a second run.
