# C523. After a waiver under 02233261, `backup` told a whole node to wait until it was whole

**Found by** a tester of the fixes to salvage and to `verify`. It came with the fix of R506.

**Cause.** That release kept no bridges, so the entries before its gap have no proofs, and `backup` rightly says so. Its advice was for entries that peers still have.

**Fix.** The error and the changelog say to waive those entries too. Only words changed, so there is no new test.
