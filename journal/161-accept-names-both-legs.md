# 161. M5: an exchange paid 94 francs for a hold of one cent

**How it showed.** In the recipe for a currency exchange, the shop held one cent in place of 100 euros, with the agreed counter-transfer. The
dealer ran the recipe's `accept`, and paid.

**Cause.** `Accept` named what the payee pays, and not what it is paid.

**Fix.** An `Accept` that pays holds an `Exchange`: the account and the amount that the hold must pay, and the counter-transfer. The ledger
refuses any difference as `TermsDiffer`. The check is the ledger's and not an SDK's, so that no client can leave it out and offline signing is
as safe. The recipe for an instant payment now picks its hold by reference, account and amount.

**Tests.** `a_dealer_pays_only_for_the_amount_and_the_account_that_it_agreed_to` (the ledger),
`a_dealer_does_not_pay_for_a_hold_of_less_than_it_agreed_to` (the command), and the tests of [160](160-accept-signs-no-foreign-terms.md).

**Cost.** The format of `Accept` changed: one that pays is 16 bytes longer, and any other has the same bytes as before. In `--json` its
`counter` is now `exchange`.
