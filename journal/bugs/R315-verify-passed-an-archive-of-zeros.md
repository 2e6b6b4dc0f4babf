# R315. `verify --backup --archive` passed an archive of zeros

**Found** by a tester of the fixes to `backup` and `verify`. The restored node served none of the pruned receipts.

**Cause.** With `--backup`, the archive was only listed.

**Fix.** With both options, both are checked in full, and their problems are joined.

**Test.** `safe_copies::a_backup_does_not_pass_together_with_an_archive_of_zeros`.

**Cost.** That form reads the whole archive.
