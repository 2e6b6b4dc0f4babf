# 153. A10: a node that lost `keys/` while it lacked an old checkpoint refused to start

**How it showed.** `keys/` was deleted just after a state sync, and the node could not verify its own data.

**Cause.** Without the keyring, the only way to the latest checkpoint was every signature from the anchor on.

**Fix.** The trust file holds the latest checkpoint ([152](152-an-anchor-that-never-moved.md)), so there is nothing to verify.

**Test.** `a_node_that_lacks_an_old_checkpoint_starts_without_its_keys`.

**Cost.** None beyond that file's.
