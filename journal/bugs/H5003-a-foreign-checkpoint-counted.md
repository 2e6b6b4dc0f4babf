# H5003. Another network's checkpoint counted as history

**Found by.** A tester of the history.

**How it showed.** One checkpoint of a backup was a trial network's. Nodes served it and were whole, and a leaver erased the only true copy.

**Cause.** A run of file names was taken for a chain, and a filed checkpoint was never replaced.

**Fix.** A start follows the digests down from the newest, and `restore` and `backup` refuse a break. A checkpoint that the replica has proved replaces any other of its epoch. The false file stays until then.

**Cost.** A digest in memory for each epoch.

**Test.** The test of H5002, and `foreign::checkpoints_that_retired_keys_signed_give_way_to_those_that_the_trusted_one_names`.

**What was considered, and what is left.** Deleting a checkpoint that does not link would let one false newest file delete the true ones.
