# 150. I7: a backup forged with retired keys carried a node past its expired trust

**How it showed.** A node whose trust had expired was restored from a backup of a forged history, and became ready on it.

**Cause.** The check of the checkpoints in `data/` followed signatures, and ignored the trusting period.

**Fix.** Checkpoints beyond the trust file go through the light client at each start, with expiry. Only those that the keyring shows the node to have reached are spared. `restore` still copies the files,
so that a renewal can then judge them. A backup could also be forged within the anchor's own epoch, so a node with no seat serves no reads while its trust has expired.

**Test.** `a_backup_does_not_carry_a_node_beyond_its_expired_trust`.

**Cost.** A node that has been off for a trusting period needs a digest before it can use a later backup.
