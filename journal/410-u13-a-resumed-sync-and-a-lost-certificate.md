# 410. U13: a resumed sync waited for a commit that nobody knew

Found by attacking the fix for [D7](193-d7-a-commit-that-one-server-knew.md).

**How it showed.** A server gave a chunk from a commit that nobody else had heard of, and died. The syncing node restarted before its hint had reached the others. Three of four were then up, and nothing
committed for the two minutes of the test: the sync waited for that commit, and the others for the syncing node's vote.

**Cause.** The sync's progress is on the disk, but the certificate that D7's fix passes on was only in memory.

**Fix.** A resumed pass is given up once servers have answered for 30 s and none has reached the position that it needs. The next pass fetches only the pages that differ. Silence does not count, and one proved
answer ends the doubt. To save the certificate with the progress would spare the wait, at the price of a new format.

**Test.** `a_syncing_node_that_restarts_does_not_wait_for_a_commit_that_nobody_knows`, with a chunk from the dead server and with effects.

**Cost.** The log stands still for those 30 s. If only Byzantine or busy servers answer for that long after a restart, the node compares its pages once more.
