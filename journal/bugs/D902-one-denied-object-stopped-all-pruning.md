# D902. One object that the archive denied stopped all pruning, and the node asked without pause

**Found** by a tester of the parallel archive, with a mock of S3 that gave 403 to every request under the oldest segment's prefix. In ten seconds the node made 333 requests, and pruned none of its 15 segments.

**Cause.** Only the oldest segment that was due could be pruned. The later ones of the round were read back and kept. That counted as work, so the next round began at once.
One cold or denied object does not show it, since the archive still answers a `HEAD` under that prefix, and the segment then leaves the queue to be uploaded again.

**Fix.** Any segment that is due is pruned once it has been read back.

**Test.** `a_segment_that_the_archive_denies_stays_on_the_disk_and_the_later_ones_are_pruned`.
