# 114. An attack on backlog reports

**Problem.** [Reports of a backlog](113-long-terms-under-load.md) replaced the waits for slow checks, which had twice fixed a livelock. A third reader, who had written
none of it, attacked them and the fixes of [the second reading](110-what-assumed-a-long-term.md). No voting, commit or handover rule changed. Every figure is from the simulator.

## The livelock, a fourth time

Long terms only moved the threshold. A peer that forwards forgeries early fills three jobs, so an honest request is in the fourth. With one worker and 400 ms for a job of
1,024, that ends after the term. Each leader handed over in good order, so batches never shrank. At 0.5 to 2.5 s a job, a transfer was not placed in 40 s.

| Option | |
|---|---|
| Restore the wait for each member's turn | It made every leader of a large committee overstay. Not built |
| Size jobs by how long they have taken | Each leader would have to learn it, and repeats, which cost nothing to check, would mislead it. Not built |
| Wait for any job that was due in the first 250 ms, and 750 ms before the end | Built. Requests that came before a short term held it open. Thirty validators on four slow cores settled up to 30% less in their first 13 s |
| **The same, counting only time within the term** | So only a long term waits. Five runs of that overload gave the same figures as without the wait |

A job is due when requests come, or when the one before it begins, so the wait covers the first job that begins after a request has come. If that outlasts the turn, the view fails and
batches shrink. The transfer took 5.7 to 8.6 s with the first form of the wait, and the scenario allows 15. That form also left the figures of 10, 50 and 150 validators on scarce processors unchanged.

**Left, and [since measured](#many-members-ahead-in-the-queue).** One job has room for the turns of about 18 members. With more Byzantine members than that ahead of it in the fair queue, an honest request is in a later job, which
is not waited for. That matters only where those jobs outlast a long term and the first four end within the turn.

## What costs only latency

- **Terms that are left no time report nothing.** A leader with a third of the stake held its `last` block back, so that its successors' terms were too short to judge. It also sent
  forgeries, at 80 ms a job. Five transfers took 1.4 to 10.8 s. Keeping such a term open until it is judged gave 1.4 to 4.8 s in a trial, and was not tested under load or kept. A better attacker [makes this a halt](#terms-that-are-kept-short).
- **Selective reports.** Two of seven leaders reported to only some validators, while a third of the terms had reports that all heard. Up to 38 of 132 views then ended in a timeout, for as long as the
  attack lasted. The leader commits until then, and no transfer took over 0.3 s. Without true reports, four of thirteen caused no timeout.
- **A restarted validator** has heard no reports, and times out leaders that take long terms. In a bare quorum of three under a flood, that failed views for three or four seconds, until all had returned to short terms
  and lengthened them together. No transfer took over 0.5 s.
- **A Byzantine leader's turn** is still under its ceiling. By the timers' arithmetic, leaders in a row get 1.8 s and then 1.4 s each, or 1.55 s at exactly four reports, which need no flood.

## What held, by reading only

The clock of an overdue request, copies to later leaders, the limit on returns to a leader, and the numbers of pings. A stranger cannot replace a held request with one under its own key, since a request is admitted
only when the ledger can judge its key.

## Tests

Long terms now mask three planted bugs from the scenarios that were named for them. A term that does not grow with the rounds, and one that ends before its first check, are held to their unit tests. A term that was left
no time and reports nothing is caught by the new scenario.

## A fourth reading

A fourth reader attacked the fix above, with the script in `sieges.rs`. Just under a third of the stake censors in its own terms, and forwards forgeries to each
honest leader. The victim has too little stake to lead. Every machine has one worker, and the time of a signature is that of rejecting a forgery, which fails its batch
and is then checked alone. Each figure is one run.

### Terms that are kept short

A Byzantine leader goes on making empty blocks until it is timed out. That leaves its successor no time, whatever the leeway. The successor's first batch is one
forgery, so its term ends within 100 ms and is not judged. Only a third of the terms then report a backlog, so terms stay short, and the victim's request is
in a job that ends after each of them. This is how long a transfer took:

| A signature takes | 40 µs | 60 µs | 80 µs | 200 µs | 400 µs |
|---|---|---|---|---|---|
| One Byzantine seat of 5 | 0.3 s | 0.9 s | 112 s | Not in 120 s | Not in 120 s |
| Four of 14 | 0.3 s | 0.9 s | Not in 120 s | Not in 120 s | Not in 120 s |
| Either, after the cure | 0.4 s | 2.2 s | 7.2 s | 1.0 s | 3.1 and 4.5 s |

**The cure.** A term with unfinished checks now stays open until it can be judged, which is at most 100 ms after it began. Two thirds of the terms then report.
It applies only after a leader has overstayed by over 150 ms, or resigns at once. Five runs of load without attackers gave the same figures with and without it. They included a handover,
a killed leader, and an overload with 69 timeouts.

### Many members ahead in the queue

The order of a leader's queue follows from its public key. So one member can fill the first three jobs and leave the turn just past the victim, and all the other Byzantine
members then come first. Terms are long in these runs. They had the cure for short terms switched on, and two that were repeated without it gave the same figures.

| Seats | Byzantine | The victim's job | Placed in 1.4 s at | Not placed in 30 s at |
|---|---|---|---|---|
| 41 | 13 | Fourth | 300 µs. It took 6.6 s at 450 | None that was tried |
| 60 | 19 | Fifth | 240 µs | 300 µs. At 450, views fail and it took 21 s |
| 150 | 49 | Sixth | 200 µs | 300 µs |
| 150 | 100 small ones | Seventh | Not run | 200 µs |

Every honest leader hands over in good order in those runs, so nothing adapts, and the transfer is kept out for as long as the attack lasts.

**The cure is a secret order**, drawn afresh in each term. A long term already waits for the first job that begins after a request has come. That job has room for the turns of about 18 members, and
the victim is now as likely as any other to be among them. With 49 Byzantine members of 150, that is over one honest term in three. It costs one hash for each forwarded batch, and adds no constant.
That reckoning took the members to be equal, which [the next reader](#a-fifth-reading) did not.

| Option | |
|---|---|
| Assume that a leader can check a whole round within a term | It was written down so at first. That is 170 µs a signature with 150 seats, and less with each member that has no seat. A promise of progress should not need it |
| Wait for each member's turn | It made every leader of a large committee overstay ([113](113-long-terms-under-load.md)) |
| Demote a member that forwards a forgery | Valid requests that the ledger then skips would serve the attacker almost as well. Not built |
| Start each job at a random member | It disturbs the shares within a term. Not built |
| **A secret order for each term** | Chosen. Shares are as they were. Progress is now certain only in the sense that its probability tends to one |

### Corrections

- **Batches do not shrink** under forgeries alone. A node shrinks them only if it holds requests or has seen a payload that was not certified. With shrinking switched off, every scenario in
  `slow_checks.rs` still passed, so it is presumably the timeouts' back-off that lets those leaders finish.
- **Two masked bugs have scenarios again.** Each loses the reports of a backlog, so that terms stay short. One fails if terms do not grow with the rounds, and the other if a term ends before its first check.

### The API's rests, by reading only

A peer or a client that keeps a node's workers busy can hold each rest at its limit of 50 ms. A thread rests once each time that it runs out of work, so that adds up to 50 ms
each time that a call, a heartbeat or a frame of state sync has to wake it. Clients wait at least 500 ms and a state sync at least a second, and consensus links run on
other threads. No way to starve any of them was found. An idle stream's heartbeat is due every 900 ms, and two such rests would use up the rest of its second.

## A fifth reading

A fifth reader attacked the two cures above, with the same script. The earlier attackers forwarded only forgeries. This one also has a client, and mixes in valid transfers.
It found four ways to keep a transfer out for as long as the attack lasts. Each has a scenario in `sieges.rs`, which failed before its cure. Each figure is one run, with one worker.

| Attack | Not placed | Cure | After it |
|---|---|---|---|
| **A trickle of commits.** Four jobs outlast the turn, but each holds one valid transfer. So every failing view commits twice, which undoes its back-off | In 60 s at 460 to 800 µs a forgery, and in 120 s at 500. At 440 it took 5.6 s, and at 1,100 it took 1.4 s | The commits of a view that fails do not reduce the back-off | 6.1 s at 460 and 500 µs, and 9.9 s at 800 |
| **A small last job.** Three jobs end just within a short term, and 80 transfers are placed. The victim's job has 15 requests, which is no backlog, so terms stay short | In 40 to 60 s at 90, 121 and 200 µs. The attacker must time its jobs to about 2 ms | A check that has been waited for during over half of the term is a backlog | The scenario passes |
| **A block that waits for the worker.** 600 valid transfers are too many to build on the ordering thread, and the worker has begun the next job. The leader is silent for that long, and is timed out. Nothing at all commits | In 40 s at 350 to 500 µs, with urgent jobs passing the others as in a node. Three workers took at most 8.5 s | The ordering thread builds a block that is not back in 50 ms | 2.8 to 6.1 s |
| **One large member.** With a third of the stake, its turn was longer than a job from about 63 seats on. It began one at the end of the third job and so filled the fourth, whatever the order | In 30 s at 300 µs, with 88, 90, 92 and 150 seats | Turns are a sixth as long, so with 150 seats those of all Byzantine members fit into one job | 1.4 s at 300 µs, and 5.8 s at 400 |

After the cures, 320 random openings placed the transfer within 8.6 s. They had 5 or 14 seats, took 80 to 500 µs a forgery, and half had leaders that overstay.
Shorter turns mask a public order from the scenario that was written for it, so that planted bug is held to its unit test.

**Short turns cost throughput.** Four validators on 22 cores of a busy machine were offered 230,000 a second, in three rounds of runs. With turns of 1 KiB they settled 220, 223 and 196 thousand,
and with 6 KiB 235, 238 and 235. The wait of 50 ms for a worker made no difference that could be seen. So it is now the round that has a fixed length. Turns are as before up to 25 seats, and 1 KiB with 150.
No committee is then large enough for one turn to fill a job, which disposes of the first item below. The fixed turn of 1 KiB is at c3c4c6f.

**The secret order held, by reading only.** A node seeds ChaCha12 with 32 bytes from the operating system, so the numbers of pings say nothing of the rest of their stream. A peer can learn something of
a term's order from its blocks, but by then the job that the term waits for has been chosen. Each member's batches keep their order, and there never was one between members.

**Left, by arithmetic only.**

- Beyond about 220 seats, the Byzantine members' turns may again fill a job, and the victim depends on the secret order. Beyond about 375, one member's turn can, and the order does not help.
- A view that commits early does not raise the ceiling on a turn, which is about 4 s. So a trickle of commits should still work where four jobs outlast that, at about 1 ms a forgery.
- A term waits for the checks of its opening, and not for their blocks. A request that is checked is dropped if the `last` block is full or was built already. The random openings did not make that last.

## A sixth reading

A sixth reader attacked the four cures above. It found one starvation and one regression, and each has a scenario in `sieges.rs` that failed before its cure. Each figure is one run, with 14 seats.

| Attack | Before | Cure | After it |
|---|---|---|---|
| **A block that was built already.** Three jobs just outlast a long term on one worker. The third has ten large valid requests, whose block waits for the worker while it checks the victim's. That block is then the `last` | Not placed in 60 s at 460 to 480 µs a forgery, nor in 300 s at 470. At 440 it took 5.8 s, and at 500 it took 21 s. Submitted at a validator that leads, it took 4.2 s | A term waits until the requests of its opening are in blocks, and not only until they are checked | 2.6 to 2.8 s at 460 to 500 µs |
| **A refund of another's decay.** An idle term reduces the back-off once the next view has begun, so a leader that overstays had that taken back. It needs no forgery and no slow processor | On an idle network, turns of 4.0 s, which is the ceiling. They were 0.66 s without the refund, and 0.67 s under load | A failed view takes back only what its own QCs took off | 0.66 s |

The cures changed nothing in one run with a handover and a killed leader, nor in the transfers saved during ten seconds of two overloads, one of processors and one of links.

**What cost only latency.** A member filled each leader's queue of checked requests with the largest valid ones. With links down to 20 Mbit/s, or execution as slow as 60 µs a transfer, a transfer took at most 8.3 s.

**What held, by reading only.** A worker's late body is dropped, since its slot is no longer open. The builder keeps at most one block's requests for its fallback.

**Left.** This reading came before the round's length was fixed. Until then, one member with a third of the stake in over about 375 seats could still fill the job that a term waits for. A run with 522 seats did not finish, but the planted bug `one_members_turn_fills_a_job`
has the turns of 528. It needs one worker and about 280 µs a forgery. A trickle of commits against the ceiling needs about 1 ms a forgery, and was not run.

## A seventh reading

A seventh reader attacked the last two cures and the fixed round. Earlier victims were within 10 ms of every leader. A distant one learns of a term late, so its request comes a round trip into it, and
the attacker can time its own to that. This gave two starvations, both older than those cures. Each has a scenario in `sieges.rs` that failed before its cure. Each figure is one run, with 5 seats unless stated.

| Attack | Before | Cure | After it |
|---|---|---|---|
| **A few large requests.** The victim's round trip is 160 ms. The attacker has 900 small transfers placed, and sends 60 large requests just ahead of the victim's. All are checked at once, but blocks of 128 KiB do not reach it. By their number they are no backlog, so terms stay short. It needs no forgery and no slow processor | Not placed in 120 s, nor in 20 s with 14 seats. It took 2.6 s at a round trip of 150 ms and 0.8 s at 180, where the victim sends ahead. With an empty cache of 256 MiB it took 0.5 s | A request that is in no block after a quarter of the term is a backlog, whether it has been checked or not | 0.7 s, and 4.3 s with 14 seats |
| **A request that misses the opening.** Its round trip is 270 or 300 ms, and three jobs of forgeries come just ahead of it. A long term waited only for what was due in its first 250 ms | Not placed in 30 s at 400 µs a forgery on one worker. At 300 µs it took 1.5 s | The opening is 450 ms, which is more than the longest round trip that is allowed for | 3.5 s. At most 10.1 s at 500 µs |

The scenarios' cache is 1 MiB. By arithmetic, any full cache of up to 128 MiB gives blocks as little room.

Seven of nine runs of load gave the same throughput, latency and timeouts with and without the cures. They included a handover, a killed leader, and overloads of links, processors and the disk.
Thirty validators on four slow cores settled 1.7% more at one rate, and 0.4% less at another.

The longer opening masks `one_members_turn_fills_a_job` from its scenario, so that has a second one with a distant victim.

**What cost only latency.** With links of 20 to 150 Mbit/s and up to 90 large requests in each term, a near victim's transfer took at most 4.5 s. With a million accounts in a cache of 1 MiB and a disk of 20 MB/s,
an overload failed views and stopped commits for up to 5.9 s. How much of that is due to the wait for the opening's blocks was not measured.

**What held, by reading only.** A leader that is held past its turn goes on committing, and is then timed out. Blocks with any room take at least one request. Debts in the queue end with the term, and a
member with any credit is served at least one request. No way to trip an assertion was found.

**Left.** A round trip of over 450 ms still misses the opening. Two runs at 460 ms placed the transfer in under 2 s, but that attack was not tuned.

## What this says of the design

Seven readings found a dozen faults in one place, and most cures added a condition on when a term may end. The common cause is that a change of leader discards the fair queue, so fairness holds only within a term,
and a term may be too short to reach everyone. Each cure makes that less likely, and none makes it impossible. They also added three constants to [the count](088-counting-the-mechanisms.md).

Two changes would remove the cause, and neither was built. A leader could size its jobs by time, so that no request waits behind more than a few tens of milliseconds of checks. Or a member could be served first
by the next leader if the last one passed it over, so that the round carries on across terms. Either should replace the waits for the opening, the second test for a backlog and the fallback for building a block.
