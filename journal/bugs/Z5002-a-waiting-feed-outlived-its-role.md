# Z5002. A waiting feed outlived its role

**Found by** a tester of the ledger's rules and of access, on 2f0f3bd6.

**How it showed.** A call waited for another bank's feed. Its credential was cut down to the pay role, and 2.5 s later the call returned that bank's new payment.

**Cause.** The role was checked only when the call began. The same held for statements, lists of accounts, and every read that waits for a position, such as a page of the log.

**Fix.** The index's three methods check again before they answer, and each read that goes to the replica carries a screen that does ([3411](../3411-one-set-of-rights-for-each-credential.md)).

**Cost.** One small allocation for each read.

**Test.** `a_feed_that_is_waiting_shows_nothing_once_its_credential_has_been_confined`, and `an_answer_is_held_against_the_rights_as_they_are_when_it_is_given`. On a machine so slow that the wait ends first, the first passes without showing anything.
