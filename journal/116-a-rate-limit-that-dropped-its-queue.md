# 116. A rate limit that dropped its queue

**Problem.** A [search](../docs/adversary.md) at f9c6ab4 halted a handover, with one Byzantine validator of four and production's timers. It took 14 core-minutes, with a seed that had found nothing a few commits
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
