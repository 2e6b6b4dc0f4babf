# 313. Y4: after a waiver, a liar that answered first planted false signatures

**How it showed.** In an attack on the fix for Q9. A page of one checkpoint was kept unchecked, though honest peers held its parent, and nothing checked it later.
So one Byzantine peer could spoil each waived checkpoint that a node fetched, and nobody could then follow the chain from that node.

**Cause.** A parent that was not in the page was taken to be gone.

**Fix.** It is taken to be gone only after twelve requests in a row have brought nothing.

**Test.** `a_waived_checkpoint_is_kept_unchecked_only_once_its_parent_has_been_sought_in_vain`.

**Cost.** Where the parent is gone, the oldest checkpoint comes up to twelve peer timeouts later, and a node may wait that long to be whole. Its signatures still cannot be checked.
