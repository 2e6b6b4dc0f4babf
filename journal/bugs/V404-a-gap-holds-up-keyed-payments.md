# V404. After the move to version 3, a wide gap holds up keyed payments

It came with the fix of [S449](S449-a-wide-gap-after-the-move.md), and 02233261 does not have it.

**Found by** a tester of the fixes to idempotency keys.

**How it showed.** A client had settled one request under sequence 500,000. After the move, its next keyed payment exited 4 after 30 s, with 60,704 and 242,656 sequences unread in two runs on loopback. Without the gap it paid within 0.1 s. In a third run, repeating the command paid at the third call, after 79 s.

**Cause.** A key from before the move has no tag, and may have settled anywhere in a gap. No proof says where a gap ends, so each folder asked once about each unused sequence. The file `unswept` kept how far it had got.

**What was tried.** One change, in a copy of the Python SDK: skip the gap, as before S449. The test of this bug then passed, but S449's test paid its key twice. That is worse than the wait, so the change was dropped.

**Fix.** `GetReceipt` takes a range of sequences, and all three outboxes cross a gap with it ([2240](../2240-keys-across-an-export-and-a-gap.md)). The file `unswept` is gone.

**Test.** `test_a_wide_gap_does_not_hold_up_a_new_key_after_the_move`, in `sdk/faults`.

**Cost.** While the search is open, each new key takes one more call for a gap that reaches the floor, and up to 20 for any other wide gap. The node reads 64 KiB of its state for each.

**Since then.** The search of the log is gone, with the tests that were only about it ([2510](../2510-import-old-keys-once.md)). `sdk/faults/test_import.py` tests what took its place.
