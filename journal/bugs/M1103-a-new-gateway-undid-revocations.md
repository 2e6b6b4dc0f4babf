# M1103. A new gateway undid revocations

**Found by** a tester of deployment, as what was left of [D1053](D1053-the-bank-undid-revocations.md). No release had it.

**How it showed.** A second gateway was made from a copy of `keys` and the node's `node.json`. It asked the operator key to list the node's credential, which had been revoked, and an encryption key that had been replaced.

**Cause.** Only a home's own `granted.txt` told what was taken away from what was never granted.

**Fix.** The ledger keeps each member's last 4,096 revocations, so the step reads those, with proof. It keeps only two encryption keys, and so cannot tell an old one from a new one. A home therefore replaces the listed key only if it has had that key itself.
In both cases the step says which command would make the change on purpose.

**What it cannot know.** A revocation from before protocol version 3 is not in the state. And an old encryption key that someone moves over the present one, in a home that never had it, is just how a key is replaced.

**Test.** `a_new_gateway_brings_back_nothing_that_was_revoked_and_none_follows_another_node`.
