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

**Left, and only argued.** One job has room for the turns of about 18 members. With more Byzantine members than that ahead of it in the fair queue, an honest request is in a later job, which
is not waited for. That matters only where those jobs outlast a long term and the first four end within the turn.

## What costs only latency

- **Terms that are left no time report nothing.** A leader with a third of the stake held its `last` block back, so that its successors' terms were too short to judge. It also sent
  forgeries, at 80 ms a job. Five transfers took 1.4 to 10.8 s. Keeping such a term open until it is judged gave 1.4 to 4.8 s in a trial, and was not tested under load or kept.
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
