# R204. Two backups into one folder succeeded, and did not restore

**Found by** a tester of the operator's tools.

**How it showed.** 3 of 60 pairs that started together printed "Backed up", and `restore` refused the folder.

**Cause.** Each found the folder empty, and took no lock.

**Fix.** `backup` locks the folder before it looks.

**Test.** `a_backup_refuses_a_folder_that_another_has_taken_and_not_yet_written_to`.

**Cost.** None. On a network file system the lock on a folder may hold only within one machine.
