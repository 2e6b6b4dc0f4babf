# L405. `epochal return` said that a set of one payment had two

**Found by** a tester of the ledger, as a lead.

**How it showed.** `return POSITION` was refused, and suggested an id that was no payment's.

**Cause.** It counted movements, and a netted payment is two.

**Fix.** It counts half of a set's movements.

**Test.** `resolving::a_payment_that_was_netted_alone_is_returned_by_its_position`.

**Cost.** None.
