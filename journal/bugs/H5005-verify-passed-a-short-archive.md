# H5005. `verify` passed an archive that lacked four segments of six

**Found by.** A tester of the history.

**How it showed.** A copy of an archive had broken off. `verify --home --archive` passed.

**Cause.** Only pruned segments were looked for, and by default none is pruned.

**Fix.** The archive must reach the end of all that the home has a manifest for, and have the last checkpoint that went there before that. The home is read first, since a running node goes on uploading.

**Cost.** A copy that is older than the running node's last upload now fails.

**Test.** `foreign::an_archive_that_ends_early_or_has_lost_an_index_does_not_pass`.
