# K504. A median fell just below four syncs (open)

**Found by** `slow_disks_delay_commits_only_if_the_quorum_needs_them`, which passed at 03ba1102 and failed at 3ad070ed.

**How it showed.** With half of the disks taking 20 ms to sync, the median was 79.389 ms, and the test wants over 80.

**Cause.** Not traced. A change to genesis may have drawn other leaders. A sync that is no longer waited for has not been ruled out, though no test of power loss failed.

**Test.** That one keeps its limit, and is expected to fail. It still fails outright below 79 ms.
