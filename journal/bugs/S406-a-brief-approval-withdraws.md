# S406. `limit approve --expires-in 500ms` withdraws the approval

**Found by** a tester of the API, as a lead from the code.

**How it showed.** The signed request had 0 seconds.

**Cause.** The duration was rounded down, and 0 means a withdrawal.

**Fix.** Any duration above 0 gives at least a second.

**Test.** `test_a_brief_approval_is_no_withdrawal` in `sdk/faults`.

**Cost.** None.
