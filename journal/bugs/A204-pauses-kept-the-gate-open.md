# A204. Pauses kept the read gate open after a cut

**Found by** a tester of the core. After twelve short pauses, a node that was cut off served an old balance for up to 41 s, where about five are promised.

**Cause.** A quorum's word lasted for five turns, and a turn followed the longest recent view. That included views in which the node was paused, and the very view in which it was stuck.

**Fix.** That rule is deleted. The word lasts for five configured turns, or five of the quorum's round trips if those are longer. A vast committee adds its present term, so that its laps of pings do not quicken under a backlog.
Pings are now due by the age of the word, and not by the time of the last commit, so that rare commits do not let it lapse. To count only views that had ended would not do, since a view in which the node was paused ends too.

**Test.** Both scenarios of `cut_off_reads.rs` denied a saved transfer before the fix. On real processes the old balance now stops after 4.8 s.

**Cost.** A step does less work. A node pings from the second turn of a stall, and not from the fifth. One whose ledger lags by over five seconds says to retry, however long its timeouts have grown.

The scenario of a frozen region in `vast.rs` is near its limit of 2.5 s for the worst p99. It had 1.97 s before this fix, failed with 2.69 s after it, and passes with 2.28 s under protocol 3, which changed the network's id.
Three other seeds had 6.95, 2.16 and 2.30 s before, and 6.91, 2.35 and 2.31 s after both changes. So a small cost there is not ruled out.
