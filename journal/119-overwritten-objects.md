# 119. D2: a shorter copy of a segment overwrote the archive's good one

Also found as M3.

**How it showed.** After a restore, or after a segment was truncated on the disk, `verify --archive` proved fewer positions than before.

**Cause.** An object had its segment's name, which every copy of that segment shares. Repair also took a truncated file for a whole, shorter
segment, and deleted the manifest of the good copy.

**Fix.** An object's name has a digest of the segment and its index, so an upload can only put back the same bytes. Repair treats a segment that
has become shorter as damaged, and sets its manifest aside, so the segment is taken back from the archive. `verify --archive` now fails
on a missing range, where it exited 0.

The first version took a segment back only once its damaged file was deleted, which waits for the state file to pass its effects. The
original reproduction still showed a gap. Reads of such a segment now go to the archive though the file is there.

**Test.** `a_restored_backup_replaces_no_object_of_the_archive` and `a_segment_that_is_damaged_on_the_disk_is_read_from_the_archive_…`.

**Cost.** The names of archived objects change. An archive keeps the short copy beside the whole one.
