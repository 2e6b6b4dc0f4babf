# D206. `backup` succeeded at a node whose archive was gone

**Found by** a tester who followed other testers' leads.

**How it showed.** A pruning node had lost its archive, and `backup` said "Backed up". This entry is about that half of the bug, and not the node's readiness.

**Cause.** A manifest was taken for its segment.

**Fix.** A pruned segment counts only if the archive lists both its objects at their sizes ([1781](../1781-one-check-of-the-history.md)).

**Test.** `a_node_whose_archive_is_gone_gives_no_backup_and_its_last_one_no_longer_passes`.

**Cost.** One listing of the archive, and no backup without `--allow-gaps` while that is down. Rot in it is left to `verify --archive`.
