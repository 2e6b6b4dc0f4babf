# L208. Longer unbonding caught a leave that came before it

- **Found by** a tester of the ledger. A newcomer left during the roll call that seated it, and its stake was locked for 366 days and not 21. A206 showed it with a cut of a frozen rise.
- **Cause.** A request counted as a cut only if it was below the present seat.
- **Fix.** It also counts if it is below the frozen request. This takes [protocol version 3](../1821-protocol-version-3.md).
- **Test.** `version_3::longer_unbonding_spares_a_leave_or_a_cut_that_undoes_what_the_open_roll_call_makes`.
- **Cost.** None.
