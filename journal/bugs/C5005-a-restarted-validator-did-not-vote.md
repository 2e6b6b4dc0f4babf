# C5005. A restarted validator cast no vote for the rest of the term (fixed)

**Found by** a tester of the core, on 0.4.0. It broke P95 and P203.

**How it showed.** A validator lost its links, timed out, and restarted while the same view went on. It said that it was voting, and neither voted nor objected until the term ended.

**Cause.** The signing record had the timeout, and the view's timer did not. The node told the timer by signing the timeout again, but only once, when a quorum had reported. If the cosigner's session was not yet open, that failed in silence. Under rotation the view had always ended within a second.

**Fix.** Every step compares the two, and signs the timeout again if only the record has it.

**Test.** `a_validator_that_timed_out_and_restarted_gets_a_view_in_which_it_can_vote`, which waited in vain without the fix.
