# S445. `void` leaves its key live if a plain void came first

**Found by** a tester of idempotency keys.

**How it showed.** Both voids exited 0, and another host then paid the key.

**Cause.** The void with the tag lost its sequence, and was dropped.

**Fix.** That of [S442](S442-void-leaves-an-older-key-live.md). If the key has paid, `void` now exits 3 under protocol version 2 as well.

**Test.** `test_a_void_calls_off_its_key_after_a_plain_one` and `test_no_void_succeeds_for_a_key_that_has_paid`, in `sdk/faults`.

**Cost.** As for S442.
