# 310. Y1: a public archive's folder was made anew while its disk was not mounted

**How it showed.** It is what the fixes for I11 and Q7 left. Any node that started without the disk made the folder, and its publisher then filled it on the wrong disk.
Mounting the right one hid every volume since.

**Cause.** Public archives were always opened with leave to create them.

**Fix.** Only a publisher makes the folder, once. It puts a file in it, so that it is never empty, and then records the location in its home's `published-to`.

**Test.** `a_public_archive_whose_disk_is_not_mounted_at_a_start_is_not_made_anew`.

**Cost.** One more file in the home, and one in the folder. After a loss an operator makes the folder, with any file in it. A new home cannot tell a missing disk from a new archive.
