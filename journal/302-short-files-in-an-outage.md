# 302. X3: an outage of the disk deleted short files of the history

**How it showed.** While every read gave `EIO`, the scrub deleted checkpoints as damaged, though the disk came back whole.

**Cause.** A sector counted as bad only if others of its file could be read. A file of one sector was exempt from that test.

**Fix.** For such a file, one of the latest segments must be readable. Otherwise the node stops, and deletes nothing.

**Test.** `a_disk_that_can_read_nothing_for_a_while_loses_no_short_file`.

**Cost.** None. A read that the page cache serves still counts, so an outage can cost up to 64 sectors, which peers replace.
