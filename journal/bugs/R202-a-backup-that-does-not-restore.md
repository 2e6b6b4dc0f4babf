# R202. `verify` passed a backup that `restore` refused

**Found by** a tester of the operator's tools.

**How it showed.** A bit was flipped in `accounts.pages`. `verify --archive BACKUP`, the only form that took a backup, exited 0.

**Cause.** It read neither the state nor `backup.list`.

**Fix.** `verify --backup` checks both, and the history ([1781](../1781-one-check-of-the-history.md)). `--archive` does the same for a folder with a `backup.list`, and fails any other that holds a state.

**Test.** `whichever_file_of_a_backup_rots_or_goes_it_passes_only_if_it_restores`.

**Cost.** It hashes the state. A pruning node's backup needs `--home` or `--archive`, and one with gaps fails.
