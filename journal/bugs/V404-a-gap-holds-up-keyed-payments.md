# V404. After the move to version 3, a wide gap holds up keyed payments

**It is open.** It came with the fix of [S449](S449-a-wide-gap-after-the-move.md), and 02233261 does not have it.

**Found by** a tester of the fixes to idempotency keys.

**How it showed.** A client had settled one request under sequence 500,000. After the move, its next keyed payment exited 4 after 30 s, with 60,704 and 242,656 sequences unread in two runs on loopback. Without the gap it paid within 0.1 s. In a third run, repeating the command paid at the third call, after 79 s.

**Cause.** A key from before the move has no tag, and may have settled anywhere in a gap. No proof says where a gap ends, so each folder asks once about each unused sequence. The file `unswept` keeps how far it has got, and a call with the same key reads on.

**What was tried.** One change, in a copy of the Python SDK: skip the gap, as before S449. The test of this bug then passed, but S449's test paid its key twice. That is worse than the wait, so the change was dropped.

**What was not built.**

- To skip the gap only in a folder that has paid all along. Such a folder skipped gaps under version 2 as well, so it can have missed another folder's key.
- To have nodes prove which sequences of the window are used, and read only those. This looks like the right fix, but it changes the API and all three clients.

**Test.** `test_a_wide_gap_does_not_hold_up_a_new_key_after_the_move`, in `sdk/faults`, is expected to fail for all three clients.
