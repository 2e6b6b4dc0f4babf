# R320. After a waiver, `verify --archive` fails for good

**Found** by a tester of the fixes to `backup` and `verify`. The node is whole, yet the archive "lacks positions" that are waived.

**Cause.** The check of an archive knows no waivers, which are in the state.

**Fix.** If the archive lacks something, the check reads the waivers from the state of the home or the backup, which it recovers in memory.
A running node can spoil that by writing its state. After three attempts the check then fails as before, and says that it could not read the waivers.

**Test.** `safe_copies::an_archive_that_lacks_only_waived_history_passes`.

**Cost.** That of a start, and only for an archive with a hole.
