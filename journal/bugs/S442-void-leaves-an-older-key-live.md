# S442. `void` leaves a key live whose request has no tag

**Found by** a tester of idempotency keys.

**How it showed.** `void` exited 0 with the signing profile, and another host then paid the key.

**Cause.** It copied the tag from the stored request, and was a plain void if there was none.

**Fix.** `void` takes the key from the file's name, and ends it with `Outbox::end_key`, as a keyed call does ([2001](../2001-what-the-ledger-did-not-know-of-a-key.md)).

**Test.** `test_a_void_calls_off_a_key_that_was_signed_before_the_move`, in `sdk/faults`.

**Cost.** One more sequence for such a key. The void of any keyed request searches the log, and exits 4 if it cannot.

The tester's script passes with `--moved`. Without that it stops in its setup, with or without this fix, since the command of 02233261 cannot verify a sender's window under version 3.

**Since then.** The search of the log is gone, with the tests that were only about it ([2510](../2510-import-old-keys-once.md)). `sdk/faults/test_import.py` tests what took its place.
