# S448. A key that was called off says that its request stands

**Found by** a tester of idempotency keys.

**How it showed.** A corrected order under a voided key was told not to use a new key.

**Cause.** The outbox asked the ledger, and dropped the answer if it was a void.

**Fix.** All three report the call-off. The error for a reused key no longer says that the first request has settled.

**Test.** `test_another_order_under_a_key_that_was_called_off_is_told_so`, in `sdk/faults`.

**Cost.** None.
