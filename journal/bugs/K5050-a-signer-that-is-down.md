# K5050. A paid key was said to have used no sequence

**Found by** a reader of the known bugs, and shown by a tester of the clients. It broke P263.

**How it showed.** A key had paid. On a second host, whose signer was down, each SDK raised `KeyUnusable`, of which the guides say that no sequence was used.

**Cause.** An outbox's failure to sign was passed on as a signer's is. But an outbox speaks for the key, which another host may have used.

**Fix.** The SDKs' shared core gives `OutcomeUnknown` for it. In Python and Node.js the signer's own error is the cause. Rust keeps its variant, and `OutboxError::is_final` says which errors deny the order.

**Cost.** A program that caught `KeyUnusable`, or its signer's own error, around an outbox must catch `OutcomeUnknown`.

**Test.** `test_a_host_whose_signer_is_down_does_not_call_a_paid_key_failed`. One test of each SDK had asserted the old error.
