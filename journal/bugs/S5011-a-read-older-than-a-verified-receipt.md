# S5011. A read was older than a receipt that had just been verified

**Found by** a tester of the clients. It broke P10 and P132.

**How it showed.** A payee ran `receipt verify`. Its next balance came from a node that was cut off, and lacked the payment.

**Cause.** That command used the light client alone, so the position was never saved.

**Fix.** It raises the saved position to the receipt's head. That costs one write.

**What is left.** `--offline`, and the SDKs' bare light clients, still save nothing. They cannot rule out a retired committee, whose forged position would hold up later reads.

**Test.** `test_no_read_is_older_than_a_receipt_that_was_verified`.
