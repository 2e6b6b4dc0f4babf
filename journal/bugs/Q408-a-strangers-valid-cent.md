# Q408. A stranger's valid cent answered an enquiry with `RJCT`

**Found by** a tester of the gateway.

**How it showed.** A bank asked by a UETR alone, got the `RJCT` of a cent that another bank had offered under it, and its own payment was then placed.

**Cause.** Such an enquiry may mean a payment that was received, or one of the bank's own that has yet to come.

**Fix.** Before it gives that `RJCT`, the gateway ends the UETR for the bank's own payments, so the answer is true either way. A caller that cannot pay gets `PDNG RC01`. To give that to every caller would have broken each payee that asks by the UETR alone.

**Test.** `a_rejection_that_answers_a_bare_enquiry_holds_for_the_banks_own_payment_too`.

**Cost.** One entry for such an enquiry. An enquiry that names the bank or the delivery ends nothing.
