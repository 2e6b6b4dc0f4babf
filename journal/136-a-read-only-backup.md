# 136. B15: a read-only backup could not be restored

**How it showed.** `restore` from a folder without write permission failed with `Permission denied`, and blamed the disk.

**Cause.** `FsDisk` opened every file for writing.

**Fix.** The source of a backup or a restore, and what `verify` checks, is opened for reading only.

**Test.** `a_backup_that_may_only_be_read_is_restored`.

**Cost.** None.
