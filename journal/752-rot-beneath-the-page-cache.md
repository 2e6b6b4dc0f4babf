# 752. R22: the reading before a claim did not reach the disk

It is what [667](667-rot-from-before-a-departure.md) left of U24 for files that are cached.

**How it showed.** By reading, and then in a test whose disk keeps a good copy of one file in memory. The pass found nothing, so the member would have released a leaver, and lacked the entry after its next restart.

**Cause.** The pass read through the page cache, which holds the newest segments and whatever has lately been served.

**Fix.** It has the kernel drop each segment, index and checkpoint from the cache before it reads them. That is only advice, which a file system may ignore, and a drive's own cache is beyond it.

**Test.** `a_pass_finds_rot_beneath_the_page_cache`, in `storage/tests/store/reread.rs`.

**Cost.** After each departure the newest segments are read from the disk once more. No format changed.
