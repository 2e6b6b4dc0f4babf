# L212. A frozen bank's queue made other banks' funded payments expire

- **Found by** a tester of the ledger. Behind 6,000 frozen payments, a funded one expired after 361 refused sets.
- **Cause.** The resolver knew of no freeze, closing or replaced key, and forgot one payment for each refused set. It also read the log only once, so a payment that was cancelled, settled or expired meanwhile cost a set too.
- **Fix.** Each SDK's resolver follows clients' keys in the log, leaves out frozen and closed accounts (`forget_stopped`), and puts the sender of a refused payment behind the others (`learn`). The command reads the log again after each set ([1820](../1820-senders-take-turns-in-the-resolver.md)).
- **Tests.** `resolving::the_payments_of_a_frozen_account_or_a_revoked_key_spoil_no_set`, and the tests of a payer that spoils a set in Python and Java.
- **Cost.** The command reads payees' accounts too, but 64 at a time, and after a set only those that it moved.
