# C421. The open segment's parity overwrote a sound sector

**Found** by a tester of the fixes to the history. A sector failed to be read for a moment. After a later power cut, the start "mended" it into wrong bytes, and its receipts were gone. The fix of K219 had caused this, so no release has it.

**Cause.** The parity was made through the layer that turns a read error into wrong bytes.

**Fix.** It reads the stripe strictly, as the parity of a closed segment does, and tries again a second later.

**Tests.** `unreadable::a_sector_that_fails_while_the_open_segments_parity_is_made_is_never_mended_into_wrong_bytes`.

**Cost.** None.
