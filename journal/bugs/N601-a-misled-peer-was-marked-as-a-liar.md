# N601. A peer that had followed a rival checkpoint was marked as a liar

**Found by** a reader of the fix of [N421](N421-false-tcs-with-many-ranks.md), as a lead.

**How it showed.** In a test of the check alone, a peer sent a TC of a rival committee, as an honest node does that forgers have misled. Its true TCs of over four sums were then refused for the rest of the epoch. It was not shown on real processes.

**Cause.** Any TC that failed marked its sender, although the mark only exists to bound costly failures.

**Fix.** A costly TC has its QC verified first. A rival's fails there, in one pairing check, and marks nobody. Nor does a TC of up to four sums.

**Test.** `a_peer_that_has_sent_a_rival_committees_tc_is_heard_when_it_sends_a_true_one`. The two tests of N421 are unchanged.

**Cost.** One more pairing check for a TC of over four sums.
