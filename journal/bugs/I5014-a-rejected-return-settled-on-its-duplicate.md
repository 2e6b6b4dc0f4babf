# I5014. A return that had got `RJCT` settled on its duplicate

**Found by** a tester of ISO 20022. The return gave a delivery, a `TxId` and a bank, and its caller lacked the account. Once the caller had it, the same message paid.

**Cause.** The caller could not see the delivery, so the return got the UETR that follows from its `TxId`. The rejection ended that key, and the duplicate had the true one.

**Fix.** A return's delivery is looked up among the whole bank's events. If the bank has none, the return is `PDNG`, and no key is ended.
That alone would still pay what 2f0f3bd6 has rejected. So a return is also held against the keys of the other UETRs that it could have been given.

**Cost.** Two more questions to the ledger, each an entry, for a return with no UETR that names a delivery, a `TxId` and a bank, if its payment had a UETR. The same holds for each other bank that has used its `TxId`.

**Test.** `a_return_that_names_a_delivery_stays_rejected_once_its_caller_has_the_account`, in `gateway/iso_naming.rs`.
