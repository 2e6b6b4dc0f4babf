# G703. A restored order whose entry was waived was pending for good

**Found by** a tester of the gateway.

**How it showed.** A backup had an order as pending, and the entry of its sequence was waived. Each repeat got 202, and the order stayed overdue.

**Cause.** Only a receipt ended the sending of a request, and no node had that one.

**Fix.** If the endpoints lack the entry, and the sequence is proved to be used, the gateway signs the order's call-off with the key's tag. If the order had run, the ledger answers that as a repeat, and the caller gets 409. If not, the order is called off. Signing the order itself again would have paid one that a waived void had called off.

**Test.** `an_order_that_a_backup_has_as_pending_gets_409_once_its_entry_is_waived`.
