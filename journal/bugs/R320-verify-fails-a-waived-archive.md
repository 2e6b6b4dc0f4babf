# R320. After a waiver, `verify --archive` fails for good

**Found** by a tester of the fixes to `backup` and `verify`. The node is whole, yet the archive "lacks positions" that are waived.

**Cause.** The check of an archive knows no waivers, which are in the state.

**It is open,** and no fix has been tried. With `--home` or `--backup`, the check should take that folder's waivers. The node may be running, so its state must first be read as a backup reads it.

**Test.** `safe_copies::an_archive_that_lacks_only_waived_history_passes` is expected to fail.
