# U405. `migrate` took a copy that was made over an earlier copy

**Found by** a tester of the operator's tools. A home was copied twice to one place with `cp -r`. Both homes were migrated without `--moved`, and the bank was evicted.

**Cause.** Only the change time of the folder `keys/` was read, and overwriting its files does not move that.

**Fix.** The change time of `node.key` counts too, since a node never writes that file. The record's own would not do: an original that timed out after its last commit would be refused.
A copy that overwrites only the files within `keys/` still passes, and is part of [K208](K208-a-migrated-copy-signs-twice.md).

**Test.** `a_home_that_was_copied_over_an_earlier_copy_is_not_migrated`.

**Cost.** A home whose `node.key` was replaced after the node last ran needs `--moved`.
