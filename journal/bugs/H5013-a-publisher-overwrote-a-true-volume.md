# H5013. A publisher overwrote a true volume

**Found by.** A tester of the history.

**How it showed.** After the slip of H5001, a publisher blamed the archives, and uploaded the trial's entries over a volume that a quorum had vouched for.

**Cause.** It built volumes from its own disk, whose proofs were verified only if they used a bridge.

**Fix.** Every proof that draws on a segment which is not proved is verified against the head, so no false entry reaches a volume ([3420](../3420-history-counts-only-if-it-leads-to-the-head.md)).

**Cost.** That of 3420.

**Test.** `foreign::a_publisher_with_a_stray_segment_replaces_no_true_volume`.

**What was considered, and what is left.** It does not cover a publisher whose head itself is forged by retired keys, until that has copied the true state.
