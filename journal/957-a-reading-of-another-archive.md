# 957. BUG: R41, a reading that began in one archive vouched for another

A consequence of [the fix for U24](830-rot-in-a-successors-archive.md).

**How it showed.** A node was reading its history again for a leaver. It was stopped, and started with a copy of its archive, in which an early segment had rotted. It went on from its saved place, and reported no gap.

**Cause.** `data/reread` did not say which archive had been read.

**Fix.** It holds the archive's location, and is ignored under any other.

**Test.** `a_pass_is_taken_up_only_in_the_archive_that_it_read`.

**Cost.** The reading begins anew if an archive is added, removed or renamed. Bytes that change under the same location after they were read, as when a bucket is restored in place or its name leads to another server, are
the later rot of [U24](647-rot-that-nobody-has-met.md).
