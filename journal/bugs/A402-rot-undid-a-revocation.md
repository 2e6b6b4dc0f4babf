# A402. One rotten bit in `credentials.json` let a revoked token in again

**Found by** a tester who held a record against the promises.

**How it showed.** The token got 401, and after a restart 200.

**Cause.** Neither that file nor `roster.json` had a checksum, and a changed digit names another credential.

**Fix.** Both have one. A node does not start on the first if it is damaged, and makes the second again.

**Test.** `a_rotten_digit_does_not_undo_a_revocation`. The tester's script now stops where it waits for that node.

**Cost.** None.
