# K504. A median fell just below four syncs (the test was wrong)

**Found by** `slow_disks_delay_commits_only_if_the_quorum_needs_them`, which passed at 03ba1102 and failed at 3ad070ed.

**How it showed.** With half of the disks taking 20 ms to sync, the median was 79.4 ms, and the test wants over 80.

**Cause.** The test judged one draw, and its bound lies inside the spread of draws. A change to genesis drew other leaders. These are the medians of seeds 0 to 11, in ms:

| | Least | Mean | Most | Below 80 |
|---|---|---|---|---|
| 02233261 | 79.1 | 81.3 | 83.2 | 2 |
| 52de6fde | 79.4 | 81.2 | 82.7 | 1 |

With every disk that slow, the two give 100.5 and 99.7 ms. So no sync went missing.

**Fix.** The test keeps its bound, and holds the mean of the first eight seeds against it, the one that failed among them.

**Test.** With the syncs before a vote taken out of the store, that mean is 69.8 ms, and the test fails.
