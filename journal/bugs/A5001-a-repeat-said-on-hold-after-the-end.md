# A5001 and I5012. A repeat said "on hold" after the payment had ended

**Found by** a tester of recorded histories, and one of ISO 20022. One gateway said `ACSC` or `RJCT`. A sibling that had been paused then answered the same bytes with `ACSP`.

**Cause.** The sibling's events lacked the hold, so it gave the order. The ledger said that it was done, and the gateway took that for an open hold.

**Fix.** Every call [first comes to the ledger's head](../3440-one-way-in-to-the-iso-20022-desk.md), which also gives the cost.

**Test.** `a_site_that_lags_says_of_no_settled_payment_that_it_is_on_hold_or_rejected`, in `gateway/iso_current.rs`.
