# S449. S313 outlives the move to version 3

**Found by** a tester of idempotency keys.

**How it showed.** A new folder paid a key again that had settled below a wide gap under version 2.

**Cause.** The key has no tag, and the search skipped from the gap to the floor.

**Fix.** After a move, all three outboxes read every gap once. The file `unswept` keeps how far they have got.

**Test.** `test_a_key_below_a_wide_gap_is_found_after_the_move`, in `sdk/faults`.

**Cost.** One read for each unused sequence below the highest used one, once for each folder.

The fix of [V404](V404-a-gap-holds-up-keyed-payments.md) has since replaced that sweep.

**Since then.** The search of the log is gone, with the tests that were only about it ([2510](../2510-import-old-keys-once.md)). `sdk/faults/test_import.py` tests what took its place.
