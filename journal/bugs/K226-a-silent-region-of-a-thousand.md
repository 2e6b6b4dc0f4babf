# K226. Waits of 21 s among a thousand seats with a silent region (open)

**Found by** a run on 120 machines (journal 1590). Its suspected cause was then mended, and `a_shard_that_reaches_its_relay_before_the_tc_is_still_relayed` covers that. The thousand have not been run since.

**What we tried.** We simulated sixty slow seats in five regions with `vast_seats = 32` and 1,000 transfers a second, and froze 28% of the stake in a roll call. Dearer messages stood in for more seats. Each figure is one run.

| A message costs | Longest wait with the freeze | Without it |
|---|---|---|
| 120 µs | 4.2 s | 4.2 s |
| 150 µs | 5.4 s | 6.0 s |
| 200 µs | 15.5 s (p99) | 22.9 s (p99) |

The long waits come from overload, with or without the freeze, so a test of them would not be a test of this bug.

**What does show a wait.** The existing scenario of a frozen region passes only with some seeds. With seed 1 a transfer waits 7.4 s, against 2.5 s without the freeze. We did not trace it, so it may not have the cause of the 21 s.

**Test.** `slow_machines_stay_prompt_when_a_region_freezes_in_a_less_lucky_run`, which is expected to fail.

**A long wait, traced.** Two of 21 later runs waited over 7 s, and the others under 4 s. In the one that we traced, the next leader's single core is busy, and its pong leaves 0.36 s after the ping.
Eight seats of one region time out before its first block. With 28% frozen the view then has no quorum, and the eight are too few for the others to follow, so those wait 2.6 s for their own timers. The next view fails too.

We let a node give up once some seat has timed out, and the others that are present are no quorum. The worst p99 fell from 2.8 to 2.3 s with seed 1, and from 7.8 to 3.8 s with seed 5.
That is still over the limit. It was not kept, since the scenarios of liars and slow networks have not been run with it.

**The seed has moved.** Seed 1 stopped showing it as other code changed. Three of seeds 2 to 17 still do, so the marked test now has seed 14, where the worst window has a p99 of 7.2 s.

**That stall is mended,** as [N701](N701-a-view-with-no-quorum-waited-for-its-timer.md). None of 32 seeds now waits over 4.2 s. The bug stays open for two reasons: the thousand have not been run since, and about one seed in ten still misses the limit of 2.5 s by a little.
The marked test tries seeds in turn until one misses.
