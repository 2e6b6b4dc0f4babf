# 300. X1: an unreadable end of the log passed for a torn tail

**How it showed.** With `EIO` in the last sectors of the log, a node started at an earlier block than it had synced, and went on from there. The rest was gone
even after the disk had recovered.

**Cause.** D8's fix spared the segment with the highest number. That is nearly always the empty file that is made ahead of time, so the segment that
held the end of the log read as wrong bytes. With no later frame to call them synced, they looked like a torn tail.

**Fix.** Recovery reads each segment that may hold the head from the disk itself (`DataDir::open_strictly`), where `EIO` is an error.

**Test.** `an_unreadable_end_of_the_log_is_not_taken_for_a_torn_tail`.

**Cost.** Such a node does not start until the sector can be read or its data is replaced, as the documents already said.
