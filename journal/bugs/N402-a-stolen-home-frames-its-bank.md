# N402. A stolen home could have its bank slashed

**Found by** the engineer who fixed K207, in listing what else a home signs alone.

**Cause.** A proposal is signed by the Ed25519 key, which was whole in the home, and two proposals at one height are evidence. While the key sits, the ledger slashes and evicts.
Evicting honest members also raises the share of the Byzantine ones.

**Fix.** From protocol version 4 the home holds that key under a mask, which only the cosigner has. See [journal 2521](../2521-a-masked-proposal-key.md).

**Tests.** `a_stolen_home_cannot_have_its_bank_slashed`, which also shows that the attack works with the cosigner's disk, and `a_key_is_stored_as_the_release_before_stored_it_until_version_4`.

**An earlier attempt, which was not merged.** Under protocol version 3, the split BLS key signed each proposal, and the ledger skipped two blocks with Ed25519 signatures. The cosigner already answers for each proposal, so it added its share.
The signature fitted the old 64 bytes, so no block, message between peers or evidence changed its form. The marked test passed, as did 16 tests of cosigners, upgrades and a disaster on real processes.

But each block took two more BLS signatures, and one more pairing check at every node before its vote. `a_leader_that_dies_costs_two_hops` then failed, with 333.6 ms against its limit of 330.
That was the only failure in over 125 scenarios, and some 600 were not run. A next attempt could win back the leader's check of its own proposal, and ask the cosigner before the node signs.

**Designs, not built.** A second Ed25519 signature, by the cosigner's own key, is fast to check. But it changes the form of blocks and evidence, and no checkpoint names that key.
If two blocks only froze the deposit, a leader that really equivocates would keep its seat until the governors met.
