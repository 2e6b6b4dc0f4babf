# O5008. A backup that retired keys signed stayed in a whole validator's log

**Found by.** A tester of the operator's tools.

**How it showed.** The node copied the true state, filled the gap above the forged entries, and served those below it.

**Cause.** The backfill took the log tree before the gap from the peer's proof, and never compared it with the node's own.

**Fix.** That tree is an anchor, against which the segment below is held, even if it was proved under the earlier head. The index of statements drops the runs that covered a segment which is set aside ([3420](../3420-history-counts-only-if-it-leads-to-the-head.md)).

**Cost.** One look-up in an index for each gap that is filled.

**Test.** `foreign::a_log_that_retired_keys_signed_is_replaced_once_the_true_state_has_been_copied`.

**What was considered, and what is left.** Marking every segment as unproved at each state sync would have hashed the whole log again after the repair of one page. A node that replays, and does not copy the state, still stops with "execution differs".
