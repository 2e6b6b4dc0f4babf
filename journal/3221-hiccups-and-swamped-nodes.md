# 3221. A hiccup seconds nobody, and a swamped node can object

Both changes revise the complaints of [3020](3020-complaints-come-first.md).

## The leader still changed on noisy hosts

The scenario of [L1001](bugs/L1001-noisy-hosts-change-the-leader-too-often.md) had four changes of leader after its start. In two of them only one node had objected, and each time it was on one of the worst hosts.

**Our guesses were wrong.** We blamed the fixes of R1051 to R1053, but by reading none of them acts at so low a load. We did not bisect. Other seeds show that the test had passed by luck.
We then took the two for nodes that had spent their patience. A trace showed that they had spent 80 and 380 ms of their second.

So they had been seconded. A fault had to last 120 ms before its finder objected, but it was complained of at once, and a complaint stands for 250 ms. A hiccup of the leader's thus seconded any node whose own troubles lasted.

| Six seeds of that scenario | Changes of leader after the start | Worst-window p99, in ms |
|---|---|---|
| A node complains at once | 4, 1, 6, 5, 2, 1 | 624, 465, 610, 596, 414, 533 |
| After 80 ms, so that seconds have come by 120 | 1, 1, 2, 1, 4, 5 | 476, 486, 612, 563, 656, 572 |
| **After 120 ms** | 0, 1, 1, 1, 1, 2 | 492, 570, 737, 548, 498, 547 |
| At once, but a node whose pings are late takes no second (three seeds) | 0, 1, 5 | 606, 504, 608 |

The p99 did not gain, since a leader that stays keeps its hiccups. The others are switches in eccb573d.

A leader that really turns slow now goes one hop later. Among 36 seats, one that turned forty times slower gave worst windows of 559 and 759 ms, against 562 and 781.
The longest waits were 1.1 and 3.6 s, against 1.0 and 1.3. The 3.6 was [a client's wait at the slow validator](3375-testing-packed-chunks-and-early-earning.md#the-wait-of-36-s).

## A swamped node never objected

A node that is sent more than it can execute learns late what became of its requests. It used to find every leader at fault, so 3020 took its lone objection away. A leader could then leave it out for a minute, where rotation had allowed a turn ([3030](3030-complaints-and-plans-attacked.md)).

| Option | |
|---|---|
| Others watch over its overdue list | A censor places those eight requests a second, and no more |
| Its patience drains slowly | Built first. A node that is far behind replays every few seconds, and each replay forgave the leader and reset what the node had seen |
| **It objects only when it is passed over, and allows twice its lag** | A lag is timed one commit at a time, so the true one is at most twice the measured, up to the cap of 4 s |

What a node has seen of the leader's blocks now also outlasts a replay.

Among seven seats, with a victim that began a second behind and fell to five or six, the censor stepped down after 14 s. That is mostly the victim's own lag: its share is judged by blocks that it executes late.
An honest leader was not objected to in 20 s, at four speeds of the victim. Rotation's bound was shorter, but such a node gave its receipts that late under rotation too.

A node that never leaves its replay still does not object ([R1101](bugs/R1101-what-a-replaying-validator-holds.md)).
