# 1360. A thousand real validators

**The question for many machines.** No run had more than 500 real validators, and that one gave no verdict. A million sockets and 23,000 threads do not fit on one machine.
Do 1,000 validators in five regions connect and commit, what does each spend when idle and under load, and which step of a handover fails first?

**They do, and a handover of fifty pauses them for half a second. They missed every target for latency, and nearly stopped when a region fell silent.** [The figures](../docs/reference/performance.md#a-thousand-validators) are from single runs, as is every one here.

The simulator could not lead the way. It gave a p99 of 649 ms for 300 seats in five regions, at 1,000 transfers a second and through a close. With 1,000 seats it took 18 GB and had not finished one second after four minutes.
So the [new routes](1361-sums-of-votes.md) are tested among 60 seats that are told that they are vast, and the rest was found with real processes.

## What each run showed

| Run | What went wrong | What we did |
|---|---|---|
| 1,000 on 300 cores | They were never all ready. Each sent 450 pings a second with no client, because the node's own look at its ledger counted as a read and woke the gate. The simulator has no such call | That look passes the gate by |
| | A leader's 999 copies of each small message took long enough for its view to fail | They go through the collectors |
| | A warning named every silent seat, in 20 KB | It names twenty |
| | A committee of 1,024 had no room for 50 newcomers | 1,280 seats, under protocol 2 |
| 1,000 on 400 cores | Blocks committed in 400 to 550 ms, but the clients starved. Each poll of each endpoint fetched a checkpoint of 190 KB. We had also given each client endpoints of its own, which was our mistake | A brief status names the checkpoint |
| | At the start, 18,787 links timed out | Quiet links are probed less often, and hints of a TC are rarer |
| 300 | 25 blocks a second overloaded the collectors | A vast committee's blocks are 80 ms apart |
| 300 on 32 cores | The worst window's p99 was 9,543 ms, and the longest wait 10,764 | With as few relays as may be, they were 3,211 and 3,775 |
| | A busy moment set off overdue lists from everyone, and a grace that assumed quicker blocks | With rarer lists and a grace by the real pace, 2,486 and 3,266 |

We had expected votes, TCs and the roll call's pairings to be the trouble, and built for those first. The two faults that spoiled whole runs were a status call and a poll.

We had also hoped that 0.4 cores each would do. But a core of the last cluster carried only about 22,000 transfers a second where validators shared it: 150 and 300 validators, with a core each, settled 21,562 and 23,524 of 30,000.
So we offered the thousand 10,000.

## The silent region

Two seconds into a roll call we froze all of one region, with 28% of the stake. The log went on for seven seconds, with waits of up to 8 s while clients left the frozen endpoints. Then views failed one after another,
and the next 27 s settled about an eighth of what was offered. The handover did not complete under load, and 246,253 transfers were still waiting at the end. The checker found no wrong answer.

We saw four things, and have not separated them.

- Twice, three leaders in a row were frozen.
- A quorum needed 93% of the stake that was left, and so the slowest hosts, which were already behind.
- The read gate asks the heaviest seats that make a quorum, and that was now nearly everyone. Its pings rose from 55 a second to about 300.
- A stall sets off hearings and overdue lists. They cost processor time just when leaders have a backlog.

When the region woke, validators sent 250 to 360 `Lagging` messages a second on average, since one that is behind tells every seat twice a second.

300 seats on 120 slow cores collapsed likewise at 3,000 transfers a second. At 400 they completed the handover, with a worst p99 of 3,208 ms and a longest wait of 5,995.
Sixty simulated seats on slow cores do not collapse, but their longest wait rises from 2,678 ms to 5,976. That is the test of O136, so **making it pass will not show that the collapse is cured.**

We changed nothing for this, since we could not have measured the change. We would begin with a read gate whose cost does not grow with the seats, such as one that adds up its answers by site.

## Not built

- That read gate. Its pings and their answers are a third of all messages among 1,000 with Zipf's stakes. With milder stakes they were 470 a second.
- Fewer links. Every validator still has one to every other, and an idle one sends 52 messages a second.
- Any change to the cosigner. It took about 1.2% of a core.
