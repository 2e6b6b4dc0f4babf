# K230. Syncs of a second fail a view in a handover (open)

**Found by** a reader of journal 1131, and now reproduced. With such syncs on 40% of the stake, a handover raises the worst window's p99 from 7.9 to 18.2 s, and all seven validators time out once more.

**Cause,** by that journal: the keyring, the checkpoint and the end of a segment each take several syncs on the lane that votes use.

**Test.** `a_handover_fails_no_view_although_syncs_take_a_second`, which is expected to fail.

**Traced.** The answer to the roll call adds a key. That syncs the log, the keyring, the erasure of its last version and the record, one after another. Votes wait behind those four, and a view allows four syncs for a whole round.

**What we tried.** We measured the most that fewer syncs could gain. These are the longest wait and the timeouts, with three seeds.

| | 0 | 1 | 2 |
|---|---|---|---|
| No handover | 8.0 s, 14 | 6.1 s, 7 | 6.0 s, 7 |
| As it is | 18.3 s, 21 | 11.2 s, 7 | 18.3 s, 14 |
| No erasure | 16.6 s, 21 | 14.0 s, 14 | 9.3 s, 7 |
| And the log synced beside the keys | 8.7 s, 14 | 12.0 s, 14 | 8.0 s, 7 |

Neither was kept. Both are unsafe where a key is erased, and a view still fails with one seed. Doing both only where a key is added has not been tried.
