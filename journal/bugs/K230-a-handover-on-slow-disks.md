# K230. Syncs of a second fail a view in a handover (open)

**Found by** a reader of journal 1131, and now reproduced. With such syncs on 40% of the stake, a handover raises the worst window's p99 from 7.9 to 18.2 s, and all seven validators time out once more.

**Cause,** by that journal: the keyring, the checkpoint and the end of a segment each take several syncs on the lane that votes use.

**Test.** `a_handover_fails_no_view_although_syncs_take_a_second`, which is expected to fail. No fix was tried.
