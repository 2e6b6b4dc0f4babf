# G5003. An order to a BIC got 200 under a key that had paid another account of that bank (fixed)

**Found by** a tester of the gateway, in release 0.4.0.

**How it showed.** A key paid a customer's account. After a restart, an order to that bank's BIC under the same key got 200, and nothing reached the settlement account.

**Cause.** The log has an account, and not how the order named it. The directory forgets settlement accounts, so a BIC stood for any account of its bank.

**Fix.** It gets 200 only if the BIC is paid at that account now. If the account may once have been the BIC's, it gets 409, which names the entry. A 422 would have a true repeat take a new key. An ISO 20022 payment has its agents in its sealed message, which is compared, so it is left as it was.

**Cost.** A true repeat gets 409 if the payee's bank has changed its settlement account, and the gateway no longer has the order in memory. A look-up gives the outcome.

**Test.** `an_order_to_a_bic_does_not_pass_for_one_to_another_account_of_that_bank`.

**What failed.** The first fix also gave 409 where the bank had only changed its BIC, and an older test caught that. No new order can name such a BIC, so the repeat gets 200 if the account is still a settlement account.
