# 122. B10: a backup that had lost files restored as if whole

**How it showed.** Eleven restores succeeded, each without one segment and its index, or without a checkpoint.

**Cause.** A restore checked only the files that were there.

**Fix.** A copy ends with `backup.list`. A restore refuses a backup without it, or without any file on it at its size, and names them. `verify`
checks it too. It is text, so that an operator can strike out what is lost for good. A node deletes it when it opens the folder.

**Test.** `a_backup_that_has_since_lost_files_is_not_restored_as_if_it_were_whole` and `a_restore_names_what_a_backup_has_lost_…`.

**Cost.** A node's own `data/` can no longer be given to `restore`; it must be backed up first.
