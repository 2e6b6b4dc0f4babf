# C423. `verify` passed a home whose last entries had rotted

**Found** by a tester of the fixes to the history. With 22 positions confirmed, it proved ten and exited 0.

**Cause.** Only a later frame could show that a bad one had been synced, so rot up to the end of the file passed for a torn tail.

**Fix.** The open segment's parity says how far the file had been synced. `verify` reports a bad frame before that point, and `backup` fails if the parity does not mend it. The last second of the log has no parity yet, and still looks like a torn tail.

**Tests.** `unseen_rot::a_rotten_end_of_the_open_segment_is_no_torn_tail_if_its_parity_covers_it`.

**Cost.** A start reads the open segment once more, from the page cache.
