# 135. I8: `data/` could not be a volume of its own

**How it showed.** With a `lost+found` in `data/`, `backup` blamed the disk and `restore` called it not empty. After a conflict, `trust renew` failed each time to rename the mount point.

**Cause.** A folder's listing included its subfolders, and data was set aside by renaming `data/` itself.

**Fix.** `FsDisk` lists no folders. If `data/` is a mount point or a link, its files move into `data/conflict-N/`. They go by way of `conflict.unfinished/`, and whatever opens the data first finishes that move, so a crash
leaves no half of it in use.

**Tests.** `data_and_backups_can_each_be_a_volume_of_their_own`, and `data_on_a_disk_of_its_own_is_set_aside_on_that_disk`.

**Cost.** None.
