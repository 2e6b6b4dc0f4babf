# B1054. A late sign-off could undo a sign-on

**Found by** a tester of the scheme ([3150](../3150-testing-the-scheme.md)).

**Cause.** The gateway's request had no deadline. After a 503 it could run at any time, also after the caller's next call. This was found by reading, and the reordering itself was not staged.

**Fix.** The request expires five seconds after the ledger's present time, and an error is given only ten seconds after that time was read. A caller that hangs up must wait by itself. An order that the ledger keeps would need no clock, but takes a field in the operation and state for each bank.

**Test.** `a_sign_off_has_a_deadline_so_that_it_cannot_undo_a_later_sign_on`.
