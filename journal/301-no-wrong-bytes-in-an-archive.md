# 301. X2: an unreadable sector was archived as wrong bytes

**How it showed.** A sector that failed between a segment's check and its upload was archived as filler, under a manifest that matched it. The local copy was
then pruned, though it could be read again. And a publisher with a bad sector in its scratch file replaced a good volume of a public archive with filler.

**Cause.** D8's fix turns `EIO` into wrong bytes for checksums to find. Uploads hash and compare whatever they read, and check no frame.

**Fix.** Segments, indexes and checkpoints are hashed and uploaded from the disk itself. `EIO` in a scratch file is an error.

**Test.** `a_sector_that_fails_after_its_segment_was_checked_is_not_archived`, `an_unreadable_scratch_file_replaces_nothing_in_a_public_archive`.

**Cost.** A sector that fails in that moment stops the node. The next start deletes the scratch file, and the next check of the segment has it repaired.
