# C426. A rotten trust file could not be renewed from the home's data after a waived checkpoint

**Found** by a tester of the fixes to the history. With no other node running, `trust renew` failed although `data/` had the checkpoint.

**Cause.** The fix of A401 read the checkpoints from the first, and stopped at the hole.

**Fix.** It reads the latest unbroken run of them.

**Tests.** `waived_trust::a_rotten_trust_file_is_renewed_from_the_homes_own_data_after_a_waiver`.

**Cost.** None.
