# A401. One rotten bit in each node's `trusted.checkpoint` ended the network

**Found by** a tester who held a record against the promises.

**How it showed.** No node started, and the `trust renew` that each advised needed one that ran.

**Cause.** That command looked for the digest's checkpoint only at endpoints, though `data/` had it.

**Fix.** If the endpoints cannot be searched, a home whose trust file is damaged or missing takes the checkpoint from its own data. It does not do so without a digest, since `data/` may be another's backup, nor with an expired one or during a conflict.

**Test.** `nodes_whose_trust_files_have_all_rotted_take_the_digests_checkpoint_from_their_own_data`.

**Cost.** It still takes an operator and a digest.
