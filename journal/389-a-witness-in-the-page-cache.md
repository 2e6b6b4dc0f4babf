# 389. X14: an outage of the disk still deleted checkpoints

**How it showed.** In an attack on [the fix for X3](302-short-files-in-an-outage.md). On a disk that answers as the kernel does, an outage made the scrub delete every checkpoint.

**Cause.** The disk was taken to work if one of the latest segments could be read. The latest is nearly always an empty file, whose read touches no disk, and the one before is in the page cache. X3's test failed those reads too.

**Fix.** A witness must not be empty, and is dropped from the cache before it is read.

**Test.** `neither_an_empty_file_nor_the_page_cache_shows_that_a_disk_works`.

**Cost.** A few segments leave the cache after a read has failed three times. A page that is not yet written back cannot be dropped, but its sync then fails and stops the node.
