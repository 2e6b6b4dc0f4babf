# A5002 and I5003. A status was judged without the one just before it

**Found by** a tester of recorded histories, and one of ISO 20022. A payee sent `ACWP`, and then `PDNG` with a reason. The second was dropped as having no effect.

**Cause.** For a payment that had ended, the gateway went by events that trail its own receipts.

**Fix.** Every call [begins at the ledger's head](../3440-one-way-in-to-the-iso-20022-desk.md). A status that waits for an earlier one of its message comes to the head again afterwards.

**Cost.** One shared question to the ledger for each status that follows another of its payment.

**Test.** `each_status_is_judged_with_all_before_it_whichever_caller_gave_those`, in `gateway/iso_current.rs`.
