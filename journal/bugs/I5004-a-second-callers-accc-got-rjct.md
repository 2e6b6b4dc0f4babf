# I5004. A second caller's `ACCC` got `RJCT`

**Found by** a tester of ISO 20022. One caller accepted a payment, and another then reported that it had credited the customer. Half of those got "it was not sent before".

**Cause.** The events lacked the acceptance, so the second was ordered as one, under the same key. The look-up of that key hides another caller's acceptance, even from a caller that has the account.

**Fix.** The call [begins at the ledger's head](../3440-one-way-in-to-the-iso-20022-desk.md). For two calls at once, a caller that has the account is now told how the key's order stands, whoever gave it, and its words follow as a status.

**Cost.** Nothing more.

**Test.** `each_status_is_judged_with_all_before_it_whichever_caller_gave_those`, in `gateway/iso_current.rs`. No test has the two calls overlap.
