# Q403. A watched account at another bank passed for one of the bank

**Found by** a tester of the gateway.

**How it showed.** A bank passed a payment on and got `ACSC`, though nothing was sent. Its inbox also had its own payments, as their payee.

**Cause.** Any account of the caller's counted as the bank's, so the leg that it had received looked like one that it had sent.

**Fix.** ISO 20022 sees only accounts at the gateway's own bank. See [1951](../1951-payments-are-the-banks.md).

**Test.** `a_watched_account_at_another_bank_makes_no_payment_of_the_banks_own`.

**Cost.** `?account=` at another bank gets `AG01`.
