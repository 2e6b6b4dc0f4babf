# 1270. Why 500 validators never started

**Problem.** On 36 machines, 500 validators gave no verdict in 150 s. Their executors were idle, and their ordering and peer threads busy. On 14 cores, 300 idle validators kept timing out.

**How we found it.** The simulator could not show this at first, since it looked at every pair of machines whenever one started: 500 had not all connected after two minutes. It now looks only at what has changed, with the
same digests, and `load` counts messages by kind. With 40 µs for each message, 500 started in 1.4 s. With 120 µs, a guess at a message through a tunnel in user space, they did not. Nor did 300 on 14 cores at twice the table's costs.
These are the messages that the mean one of those 300 had sent:

| By second | Challenges | Reports | Pings | Pongs | Timeouts | Certificates | Votes | View |
|---|---|---|---|---|---|---|---|---|
| 2 | 1,861 | 745 | 502 | 507 | 79 | 0 | 0 | 1 |
| 5.5 | 1,885 | 1,884 | 1,796 | 899 | 1,343 | 159 | 0 | 2 |
| 12.5 | 1,885 | 1,885 | 4,329 | 2,182 | 3,521 | 1,298 | 1 | 2 |
| 22.5 | 1,885 | 1,885 | 6,157 | 4,230 | 5,489 | 3,901 | 3 | 3 |

**The cause is congestion collapse.** Every wait repeated its message to all seats at a fixed period, however many there were.

1. The first challenges and pings queue for longer than 300 ms, so each challenge is sent, and answered, six times.
2. The first view times out behind them. Everyone sends everyone a timeout, and then a timeout and a ping every 400 to 800 ms.
3. Each ping that has queued shows an old view, so its receiver answers with a whole TC.
4. The next block waits behind all that, and its view fails too.
5. Should anything commit, the read gate finds its pongs too old, and pings every seat every 300 ms.

The lab offers no load until every validator is ready, which would leave the executors idle. The old code also does this with real processes: 150 on four shared cores settled nothing in 86 s.
We did not run 500 on real machines again, so that this is what happened there is an inference from the same symptoms.

**A wrong guess** was that the read gate alone did it. It never gets its turn, since nothing commits.

| Seconds until a first receipt, one run each | Before | A repeat waits 8 ms for each copy, and the gate asks only for reads | And timeouts go to few, and first probes wait for a commit |
|---|---|---|---|
| 300 on 14 cores | none in 25 | 12 | 3.5 |
| 500 on 36 hosts, at 120 µs | 14, and 17 of 23 transfers had none | 6, with 8 timeouts each in 12 s | 3 |

The last column also has the collectors of [1272](1272-collectors-by-site.md). With it, the 150 real processes on four cores passed.

**Timeouts.** With repeats alone mended, one failed view still cost each validator a message to every seat, which was enough to fail the next. Above 32 seats a timeout now goes to about eight: this view's leader, the next two, and the
next view's collectors, who send their sites the TC. The 300 then sent 15 timeouts each, not 1,826. Each repeat goes to six times as many leaders, and in the end to all, so progress rests on nobody in particular.
The cost is that a validator no longer sees at once that a blocking set has timed out, and waits for its own timer. A new leader is pinged, and is sent the TC only if its pong shows that it needs it.

| Not chosen | Why |
|---|---|
| Exponential back-off for each repeat | It lets the first few repeats through, and those start the collapse. It would also change the timing of small committees |
| Repeat only on a new connection | A full link drops messages |
| The same routes at every size | Among few seats, all to all is cheap and one hop quicker |
