# S622. A keyed return with a deadline blocks an equal one under another key

**Found by** a tester of the fixes to outboxes and payrolls.

**How it showed.** Under protocol version 2, one folder returned 1.00 with a key and `--deadline`. Another folder's next 1.00, under another key, exited 4.

**Cause.** Such a request has its key's nonce, but 02233261 gave a random nonce to each request that had a deadline and an external signing key. So an outbox took neither to show its key, and the fix of [S512](S512-a-later-acceptance-was-called-refused.md) doubts returns wherever they lie.

**Fix.** No outbox doubts a request for being like another, since the ledger has every key after an import ([2510](../2510-import-old-keys-once.md)). An earlier fix passed over some such requests, but not after a change of the signing key.

**Test.** `test_an_old_keyed_return_with_a_deadline_holds_up_no_key_after_a_rotation`, in `sdk/faults`.
