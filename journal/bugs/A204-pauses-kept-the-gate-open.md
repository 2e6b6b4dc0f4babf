# A204. Pauses kept the read gate open after a cut

**Found by** a tester of the core. After twelve short pauses, a node that was cut off served an old balance for up to 41 s, where about five are promised.

**Cause.** A quorum's word lasted for five turns, and a turn followed the longest recent view. That included views in which the node was paused, and the very view in which it was stuck.

**Fix.** That rule is deleted. The word lasts for five configured turns, or five of the quorum's round trips if those are longer. A vast committee adds its present term, so that its laps of pings do not quicken under a backlog.
Pings are now due by the age of the word, and not by the time of the last commit, so that rare commits do not let it lapse. To count only views that had ended would not do, since a view in which the node was paused ends too.

**Test.** Both scenarios of `cut_off_reads.rs` denied a saved transfer before the fix. On real processes the old balance now stops after 4.8 s.

**Cost.** A step does less work. A node pings from the second turn of a stall, and not from the fifth. One whose ledger lags by over five seconds says to retry, however long its timeouts have grown.

The scenario of a frozen region in `vast.rs` is near its limit of 2.5 s for the worst p99. It had 1.97 s before this fix, failed with 2.69 s after it, and passes with 2.28 s under protocol 3, which changed the network's id.
Three other seeds had 6.95, 2.16 and 2.30 s before, and 6.91, 2.35 and 2.31 s after both changes.

**The 2.69 s, traced.** With protocol 2's genesis both figures repeat exactly, and the slow run has one more failed view. Its leader's one core is busy beginning the term, and a pong leaves 0.3 s after its ping.
Eight seats of one region time out meanwhile. The freeze comes 0.3 s later, so the view has no quorum and waits for the rest to time out. The read gate has no part in that decision, and only moves the moments of pings, of which there are now fewer: 25 a second, against 31.

Sixteen more seeds had a median of 2.30 s under the old rule and 2.36 s under the new. Three and six of them passed 2.5 s, and two and three passed 5 s, which is too few to tell the rules apart.
With one half of the fix undone, the scenario's own seed takes 2.0 s, and with the other half 8.5 s. So the scenario's figure is largely luck, and its long waits belong to [K226](K226-a-silent-region-of-a-thousand.md).
