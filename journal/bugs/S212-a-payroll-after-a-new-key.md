# S212. A payroll never resumed once its client's key was replaced

**Found by** a tester of the command and the SDKs.

**How it showed.** Each rerun with the new key exited 4 with `wrong_key`.

**Cause.** An outbox only resent the stored bytes, in every client.

**Fix.** It then sends a twin under the new key and the same sequence, so that only one of the two can settle. The stored request is replaced only once the log shows the twin. To replace it first would be wrong: a request of an earlier release has no tag, and if it had settled, nothing would find it.

**Test.** `test_a_key_that_was_cut_short_is_paid_after_the_signing_key_is_replaced` in `sdk/faults/test_outbox.py`.

**Cost.** None.
