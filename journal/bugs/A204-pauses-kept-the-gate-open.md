# A204. Pauses kept the read gate open after a cut

**Found by** a tester of the core. After twelve short pauses, a node that was cut off served an old balance for up to 41 s, where about five are promised.

**Cause.** A quorum's word lasted for five turns, and a turn followed the longest recent view. That included views in which the node was paused, and the very view in which it was stuck.

**Fix.** That rule is deleted. The word lasts for five configured turns, or five of the quorum's round trips if those are longer. A vast committee adds its present term, so that its laps of pings do not quicken under a backlog.
Pings are now due by the age of the word, and not by the time of the last commit, so that rare commits do not let it lapse. To count only views that had ended would not do, since a view in which the node was paused ends too.

**Test.** Both scenarios of `cut_off_reads.rs` denied a saved transfer before the fix. On real processes the old balance now stops after 4.8 s.

**Cost.** A step does less work. A node pings from the second turn of a stall, and not from the fifth. One whose ledger lags by over five seconds says to retry, however long its timeouts have grown.
