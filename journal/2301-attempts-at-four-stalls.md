# 2301. Attempts at W21, K20, O145 and O8, none of which was kept

Each attempt removed a cause, and was built and run in the simulator against the bug's marked test. Each figure is from one seed. All four bugs stay open, with their tests unchanged.

## W21: a liar's claim to be slow

| Attempt | The marked test | The same with two liars of seven | What it broke |
|---|---|---|---|
| A leader is granted nothing for its own claim, since a slow leader can be done without | Passes | Fails, since each claims for the other | Two scenarios in which attackers hide a slow validator. Five transfers took 1,240 s against a limit of 1,200, and with links that keep breaking there was no receipt in an hour |
| The slowest claim is never granted | Passes | Passes | `a_byzantine_validator_does_not_hide_a_slow_one` had no receipt in an hour. No other was run |

**Wrong guess:** that the first was free. It trades a wait for a halt. The likely reason, which was not traced, is that the slow validator's own long turns help the grant to grow.

## K20: useless forwards

One forgery makes a worker check its whole job singly. The attempt checked each forwarded slice of a spoilt job as a batch, and dropped a slice that failed, since no honest node forwards a forgery. It bans nobody.

| The longest wait, against 5 s | Before | After |
|---|---|---|
| 200 forgeries in a message | 14.0 s | 12.4 s |
| Large requests | 8.3 s | 8.0 s |

So the single checks are a small part of it, as [1262](1262-a-budget-for-fetches.md#what-is-left-of-k20) suspected. It was not kept, because the scenarios that load a leader with forgeries would have become easier for little gain.

## O145: a polite client behind a flood

A polite request passes the flood in the fair queues, but nothing passes what a leader has begun to check. Each attempt shortened a queue that is served in order.

| Attempt | The polite p99, against 1,000 ms |
|---|---|
| None | 1,337 |
| A leader checks one block ahead, and not four | 1,337 |
| A node with any backlog assumes no part of the network's budget for forwards | 1,242 |
| A leader begins a job only while less than one job's requests are being checked or are ready | **826** |

The last shows where the request waits, which had not been traced. But with it four distant validators that were offered 300,000 transfers a second settled 71,000, where they had settled 273,000.
The p99 of nine at 30,000 a second went from 258 to 271 ms. And on processors that take half as long again, the polite p99 was still 1,296 ms, down from 2,248.

## O8: a burst on a starved host

The client takes the silence of a busy node for a freeze, and sends 19,000 calls again.

| Attempt | Calls sent again | The longest wait, against 30 s |
|---|---|---|
| None | 18,867 | 49.0 s |
| A silent validator's calls move all at once only if another validator is serving | 18,867 | 49.0 s |
| The client never sends again, as a bound on any fix there | 0 | 44.7 s |

So resends are under a tenth of the wait. The core is full throughout, and only a cheaper transfer can close it.
