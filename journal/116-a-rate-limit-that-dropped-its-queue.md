# 116. A rate limit that dropped its queue

**Problem.** A [search](../docs/internals/simulator.md#the-adversary) at f9c6ab4 halted a handover, with one Byzantine validator of four and production's timers. It took 14 core-minutes, with a seed that had found nothing a few commits
earlier. Seven readings and over thirty core-hours of search had missed it.

Two honest validators completed the checkpoint with their own shares, and so entered the next epoch without sending them. The third had to fetch the checkpoint. A node asked one peer every 40 ms, and only at the moment
when that peer's message showed it to be ahead. A claim that came within the 40 ms was dropped. The attacker's nine keys claimed to be ahead whenever an honest peer was about to, and never answered. With the attacker
silent, the new epoch had no quorum for as long as the trial lasted.

**The wrong guess** was in the code's own comment: that once each peer is limited to one request in a round, false claims can crowd out no true one. That leaves free slots, but not at the moments when the true claims come.

| Option | |
|---|---|
| No common limit | A lagging node would ask all 150 peers for the same pages |
| Send one's own share even if it completes the quorum | It would have hidden this case, and left any node that misses a handover exposed |
| A first-in, first-out queue of claims | 49 members with nine keys each would put 17 s in front of every true claim |
| **A fair queue of claims, by member** | Chosen. It is the queue that every other shared resource uses. The strategy's stall falls from over 16 s to 40 ms |

The strategy is kept as `claims-that-crowd-out-a-checkpoint.toml`, and the fault as a planted bug.

## A reading after the fix

The queue held, on reading. A true claim waits for one round of it, which is 2 to 4 s against 49 seats, and 40 ms more for each Byzantine member without a seat. The queue starts afresh with each epoch, so an ordinary
handover leaves no requests behind. A request that is lost is not repeated to that peer for a round, which is 22 s with 540 keys connected. Those are delays, and are reckoned, not measured. With the fault planted again,
the new unit test and the kept strategy both fail.

The same pattern was in the fetching of entries. A peer that answered a little sooner than the honest ones, with one true entry, counted as the quickest and kept the job. In a unit test, one seat of four stretched a replay
of 60,000 transfers from 0.16 s to 240 s. That is a delay with an end, but nothing commits meanwhile if the attacker also stops voting. A page that stops short with under 128 KiB now counts as no service, and the same replay
takes 0.24 s, or 0.54 s against 33 seats of 100. A peer can still send pages just over that size, an eighth of a full one. An honest server's short pages count against it too, and what that costs has not been measured.
