# 907. O8: a burst on a starved host waits for over 30 s

**Open.** It costs time. Nothing is dropped.

**How it showed.** [790](790-waits-on-a-starved-machine.md) has the first runs. `outsider promises -script overload -seed 3032` at fd2fe73b showed it again with the seven nodes and the checker on one core: 43,542 requests waited for over 30 s, and up to 50.
On two cores the script passed, with 27.7 s.

**Cause.** Queueing. The record of the run on one core was read in steps of two seconds.

- Every long wait was the large client's. It had 17,000 to 51,000 requests in flight throughout, and the network settled about 3,000 a second while it settled anything.
- The longest waits began before a bare quorum. In the 45 s of that, its two restarts ([O11](908-a-restart-on-a-starved-host.md)) and a pause, few of them settled. The rest then drained through another pause and a restart of all.
- The median of those waits was 46 s until the entry, and 2.4 s from there to the receipt. The other clients' requests [passed them](087-overload-in-the-sdk.md#why-the-largest-clients-wait-so-long), as they are meant to.
- Every request got its receipt, and the backlog drained after each fault.

The simulator also shows that a burst costs more than a level load: while the cores read it, clients take the silence for a frozen node and send most of it again.

`chaos-load` on a debug build, sharing two cores with a second run, had waits of up to 76 s. Two calls there took 6.01 s to be answered, which is what remains of [O9](906-everyone-dials-at-once.md): the five seconds begin when a call is read.

**The one attempt** is in [2301](2301-attempts-at-four-stalls.md). Less credit would move the queue to the client, where the checker does not count it, and no request would settle sooner. Any host is too slow for some burst.

**Test.** `load::a_starved_host_saves_a_burst_in_thirty_seconds` is expected to fail, with 52 s. The test before it shows that the cores are full meanwhile, that all is saved in the end, and that a quick host keeps the limit. Neither measures the wait to be read.

## A silent stream after a pause

`outsider promises -script long-pauses -seed 58317` once found a stream silent for 2.33 s, against a limit of 2, just after all four nodes had resumed. That was at 1b93e7e4, and its cause was not found.
Two later runs of the same seed on a busy machine, with [streams](1260-streams-and-budgets.md) and paced handshakes, had 0.8 and 1.3 s. That does not show it to be fixed, and it has no test.

One suspect is unproved. A job that spans the pause counts as a wait of 35 s for a processor, so the clients' threads take their longest rests just when every caller dials again.
[Journal 1262](1262-a-budget-for-fetches.md#o8-is-not-a-matter-of-links) has the arithmetic of the burst itself.
