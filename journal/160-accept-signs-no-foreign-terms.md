# 160. E1: the Java SDK signed a stranger's counter-transfer

**How it showed.** A service that accepted incoming holds as the Java README does was emptied by a hold of one cent, whose counter-transfer
was the service's whole balance.

**Cause.** `PlacedHold.accept()` copied the hold's counter-transfer into the `Accept`. The ledger's check that the two agree then held always.

**Fix.** An SDK signs only terms that its caller states. `accept()` states none, so the ledger refuses it for a hold that asks for anything.
`accept(Exchange)` takes the agreed terms. No SDK has a method that makes an `Exchange` from a hold. Rust, Python and the command never copied.

**Tests.** `AcceptingTest` in Java, and `test_a_payee_pays_only_on_the_terms_that_it_states` in Python.

**Cost.** None.
