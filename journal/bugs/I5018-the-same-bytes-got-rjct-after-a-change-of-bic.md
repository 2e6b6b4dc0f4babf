# I5018. The same bytes got `RJCT` for a payment that had settled

**Found by** a tester of ISO 20022. A payment settled through one gateway, and the bank's BIC changed. A sibling that lagged answered the same message with `AM05`.

**Cause.** The sibling's events lacked the payment. `hold_for` wrote today's BICs into the message, and that message was then compared with the one in the log.

**Fix.** `hold_for` takes a copy. The call also [begins at the ledger's head](../3440-one-way-in-to-the-iso-20022-desk.md), so it finds the payment before it makes an order. The copy is still needed for a payment that is placed during the call.

**Cost.** One copy of each payment's tree.

**Test.** The second half of `a_site_that_lags_says_of_no_settled_payment_that_it_is_on_hold_or_rejected`, in `gateway/iso_current.rs`. No test has the change of BIC fall within a call.
