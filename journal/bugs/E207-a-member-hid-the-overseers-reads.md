# E207. A member hid the overseer's reads from other banks' access logs

**Found by** a tester who followed other testers' leads.

**How it showed.** Once a member had listed the overseer's public key, reads of that member's accounts were not logged, and the others were put down to it.

**Cause.** The overseer was not counted among those who claim a key.

**Fix.** It is counted, so a key that both list is nobody's, and all its reads are logged.

**Test.** `a_member_that_lists_the_overseers_key_is_not_taken_for_the_overseer_in_the_access_log`.
