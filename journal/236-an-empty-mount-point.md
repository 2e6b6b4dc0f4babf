# 236. Q7: an archive that was itself the mount point was filled again on the wrong disk

**How it showed.** It is what the fix for I11 left. Without its disk the folder is there, and empty. The node gave up its segments, fetched
them again, and pruned onto the wrong disk. Mounting the right one then hid those copies.

**Cause.** Only a missing folder was taken for a missing disk.

**Fix.** An empty folder is out of reach too, unless it is the very directory, by device and inode, that this process has known as the
archive. At a start it is known only if `data/` records no upload. This also covers a public archive's disk that goes while a node runs.

**Test.** `an_empty_mount_point_is_not_taken_for_an_archive_that_has_lost_everything`.

**Cost.** To begin an empty archive after a loss, an operator puts any file in the folder. A stray file under the mount point has the same
effect.
