# 039. Who bears an overload, and what turning it away costs

**Problem.** [Journal 027](027-silence-and-overload.md) left two things. An overload with a storm on top kept about 13,000 of the
20,000 a second that 50 validators could settle. And in a burst only a little over what the network could take, the median wait
stayed under a second while the largest clients waited half a minute. The slowest 1% is the number that matters, so that is the
worst way to share a shortfall.

## Sharing the shortfall

Everything was fair by turns: a node's clients, and a leader's peers. So whoever sent least lost nothing. There was also a plain
cap, found by arithmetic rather than by a profile. A node could have 1,024 requests with the leader, and as many more as it had
had placed in a quarter of a second. Once a placing takes 0.7 s to be heard of, that is 2,300 a second, whatever the network could do.

| Option | |
|---|---|
| First come, first served | The least possible longest wait. But one client's flood makes everyone wait as long as it does. Not built |
| A virtual clock for each client, running at its usual rate | Tells a general surge from a flood. But a client that fails over has no history, just when there is a queue. Not built |
| **Half by turns, half by age** | Built (67bccb2) |

Most of a backlog waits in the SDKs, where no node can see it. So a submission says how long it has waited, and a forward says how
long the sender's have on average. Neither can be checked, so neither is trusted with much. A congested node takes what is older
than its own average, and always takes from a client that has little in it. A leader takes half of each batch from its peers in
turn and half from the four eldest. A false age gains an eighth of the blocks, four of them half, and only while there is a queue.

A node counts as congested only once a queue has stood through three reviews in which something was placed. That is what
721592a lacked: it refused in bursts that would have cleared. What may be with the leader now grows with the round.

## What turning it away costs

Sampling each thread's time showed where the rest went. 44 validators on ten cores, with 48,000 a second offered and the storm:

| Cost | Found | Change | After |
|---|---|---|---|
| The API's threads woke for every packet | 2.0 cores, against 0.4 with no overload | While processors are short and callers wait long anyway, they rest for up to a sixteenth of that wait | 1.0 to 1.3 |
| A node that lagged forwarded again what the last leader had placed | 2 to 4% of all requests, and up to a third of a block early in a term (50 validators) | A leader leaves out what its branch has executed | None |
| Full blocks queued for 400 ms and more, and were committed two rounds later | Receipts came in lumps of 10,000, the first 2 s late | They queue for 200 ms, and are confirmed once a round takes 300 | The rate is reached in the second second |
| A window became bold again after 3 s, which in a long queue is one round trip | About one refusal for each transfer (50 validators on four machines) | It also takes four windows of receipts | About half as many |
| A resend that was held back went out after its request had settled, and was looked up on disk | 0.2 of 6 cores (30 validators) | It ends with the other call (5ec89e4) | 0.1 |

With 50 validators on 24 quiet cores, 66,000 offered for 10 s, one run each: 18,048 a second with the rests and the shorter queue,
and 19,763 with the repeats left out as well (69,000 offered). Without the rests it was 12,199, on a noisier host.

The rests also help where processors are short and nothing is refused. Before and after, in turn on each of six eight-core
machines, as the median of their p99s in ms:

| | Before | After | Machines on which it was worse |
|---|---|---|---|
| 36 validators, 9,000 a second | 724 | 532 | none |
| 12 validators, 20,000 a second | 226 | 204 | one (229 to 511) |
| 12 validators, 5 s of 45,000 a second | 2,553 | 2,132 | one (2,200 to 2,577) |
| 4 validators, 10,000 a second | 45 | 36 | two (109 to 236, and 35 to 36) |

## What failed

- **Sending on a beat** (d458f10, removed in 344b556). The SDK let new calls to a queueing validator leave together, four times a
  second. The API's threads took 0.8 to 1.0 of six cores with it and without, over six machines. Their cost is in each call, and in
  each of 4,000 connections, more than in each packet.
- **Forwarding each client's requests in runs of 32** should make blocks with fewer keys, which are cheaper to check. It is in 67bccb2
  and 6d16e04, and so in most figures here. No comparison showed a gain, the best run above was without it, and it let a flood put 32
  requests in front of another client's. So it was taken out.
- **Wrong guess:** that the best rate is one number. A backlog clears up to half as fast again as the same network can settle fresh
  traffic, since it comes in large batches over a few busy connections, and from fewer keys. Serving by age narrowed that gap and did not close it.

[Journal 041](041-a-cheaper-storm.md) goes on from here.

**Not tried.** Making reads wait while there is a backlog. Each costs a call of its own, and in the storm there are about as many
as there are transfers settled. But a client would then be unable to read for as long as an overload lasts.

## A validator that dies with its queue

**Found by accident.** In an overload of 420,000 a second, a machine with four of the 48 validators was lost. One large client then
settled about 1,000 a second for half a minute. 222,458 transfers were left unresolved, and 872 had heard nothing, against promise 5.

**Cause.** Journal 027 let calls rest while their validator is queueing. A dead one is not queueing, so each of 220,000 calls looked
ten times a second for a reason to go elsewhere. That filled the client's thread, and its streams got a turn only between rounds.

**Choice.** All of a client's calls together look at most 50,000 times a second, which changes nothing below 5,000 calls. Resting by
each call's age would also have done, but would have slowed the failover of a single call that had waited two seconds.

`bench/events/pause-under-backlog.csv` reproduces it on eight cores. Before, 7 of 7 runs left 32,205 to 753,783 unresolved, three
of them at 361339e. After, 3 of 3 settled everything, with longest waits of 12 to 21 s. A burst of 130,000 from ten clients did not
show it. Very many clients on one thread, each with a few thousand calls, could still fill it.

## Ordinary loads, before and after

**e8d2ca8, alternately with 361339e**, which is older, on a 32-core EPYC without IFMA, for 15 s each. The host grew busy, so only the first run of e8d2ca8 and the
second of 361339e were undisturbed throughout. Over each run's three loads, the processors together waited for the host for 101, 4 and 725 s
at 361339e, and for 5, 331 and 555 s at e8d2ca8. Where a run is marked †, the load generator fell behind too.

| Validators, rate | Commit | p50, ms | p99, ms | Worst 10 s p99, ms | CPU µs a transfer |
|---|---|---|---|---|---|
| 16, 40,000 | 361339e | 232, 173, 2,332† | 379, 272, **11,231**† | 386, 270, 11,997† | 30.6, 30.8, 33.4† |
| | e8d2ca8 | 180, 158, 2,073† | 280, 254, **5,907**† | 285, 256, 6,193† | 29.2, 30.6, 30.8† |
| 50, 16,000 | 361339e | 583, 398, 4,193† | 944, 603, **16,109**† | 969, 614, 16,316† | 26.6, 26.3, 32.1† |
| | e8d2ca8 | 347, 1,202†, 1,686† | 526, **2,390**†, **5,191**† | 530, 2,456†, 6,049† | 25.8, 27.9†, 28.3† |
| 150, 3,000 | 361339e | 342, 241, 2,887† | 561, 432, **8,203**† | 580, 454, 9,693† | 45.8, 50.0, 51.5† |
| | e8d2ca8 | 240, 1,507†, 1,523† | 395, **2,840**†, **2,673**† | 404, 2,940†, 2,714† | 50.9, 42.6†, 46.5† |

The two undisturbed runs are within 15% of each other, so no gain or loss is shown at these rates.
