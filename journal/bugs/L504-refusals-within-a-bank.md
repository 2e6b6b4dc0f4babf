# L504. Refusals told a service of the payments of its bank's other clients

**Found by** the author of a fix for [K224](K224-neighbours-sequences.md), who read the other refusals for the same mistake.

**How it showed.** On real processes, a new client's `Unqueue` got `not_owner` where another client of its bank had a payment waiting, and `not_queued` elsewhere.
Its `Return` got `not_payee` if it had guessed both accounts of a payment that another had proved, and otherwise `unknown_payment`.

**Cause.** Both find a note in the bank's table, and only then test whose it is, with a refusal of its own.

**Fix.** From protocol version 3, another client's note gets the same refusal as none.

**Tests.** `version_3::a_client_cannot_tell_whether_another_of_its_bank_has_a_payment_in_the_queue` and `a_client_cannot_test_a_guess_at_who_paid_another_of_its_bank`. Each compares two ledgers that differ in another client's secret.

**Cost.** A caller that signs as the wrong client of its bank gets a less helpful refusal.
