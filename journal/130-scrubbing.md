# 130. B25: rot in old segments was never noticed

**How it showed.** One entry rotted on four disks, a minute apart, and was then served by none.

**Cause.** Nothing read old segments unasked, and the archive was checked only for sizes.

**Fix.** A thread reads the whole history as a client would, round and round from a random place, on the disk and in the archive. What it finds
is repaired in the usual way.

**Test.** `an_entry_that_rots_on_one_disk_after_another_is_repaired_in_between` and `the_scrub_finds_an_object_that_has_rotted_in_the_archive`.

**Cost.** Up to 4 MiB of reads a second, or 0.5 MiB from the archive. At the full rate of transfers the log grows faster than that, so each node
covers a different part, and a pass takes longer as the log ages.
