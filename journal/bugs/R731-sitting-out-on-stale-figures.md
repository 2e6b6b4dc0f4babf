# R731. A validator that the quorum needs sits out, on its peers' stale figures

**Found by** `syncs_of_a_second_leave_the_full_rate`, which failed once [sitting out for slow syncs](../2560-sitting-out-for-slow-syncs.md) had landed. No release had it.

**Cause.** A validator compared its own fresh figure with those of the last round of pings. When syncs turned slow on 40% of the stake at once, each of the slow validators still believed the other quick, and declined to lead for one round of pings.

**Fix.** Its own figure counts only once it is as old as theirs, or as far as QCs went on forming during its last sync. The first condition alone was tried too, and was too late for one slow cosigner: its validator took one more turn, for a p99 of 917 ms.

| The longest wait, in seconds, on seeds 0 to 5 | | | | | | |
|---|---|---|---|---|---|---|
| With no sitting out | 13.1 | 12.4 | 10.9 | 11.5 | 11.1 | 10.9 |
| With the bug | 18.3 | 19.1 | 19.1 | 19.2 | 11.4 | 20.1 |

**Why it showed so late.** The validator declined in second 6, and the long wait came in the handover, 27 s later. That wait looks like [K230](K230-a-handover-on-slow-disks.md), which is still open, and which the shifted terms probably ran into. So this test passes in part by where its close falls.

**Tests.** That one, and `a_slow_cosigner_is_far_slower_only_than_a_quorum_that_is_quick`.
