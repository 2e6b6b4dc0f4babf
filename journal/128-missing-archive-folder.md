# 128. I11: an archive whose disk was not mounted was made anew

**How it showed.** The node made the folder on the wrong disk, gave up its archived segments, fetched them again and pruned onto it.

**Cause.** Opening a folder created it, and so did an upload.

**Fix.** The folder is made only while `data/` records no upload. Otherwise a missing one is out of reach until it appears, for listings and
uploads as for reads.

**Test.** `an_archive_whose_disk_is_not_mounted_is_not_made_anew_…`, on real processes.

**Cost.** To begin an empty archive after a loss, an operator makes the folder. [Journal 236](236-an-empty-mount-point.md) covers an archive that is itself the mount point.
