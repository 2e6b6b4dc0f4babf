# N411. The only holder of a new checkpoint is restored

**Found by** the design of the cosigner (journal 1071), and now reproduced in the simulator.

**How it showed.** With one of four dead, one node alone had all three shares of a close. It was restored from just before that, and nothing committed for the minute that the test waits. A power loss in its place does no harm.

**Cause.** Once it has the checkpoint, a node has its cosigner erase the old half. The restored node cannot make its share again, and nobody else has it.

**Fix.** The signing record ends with the quorum's signature on the node's latest checkpoint, and the save that erases a half carries it too. A restored node gets it back from its cosigner, and verifies it against the checkpoint that its own ledger makes.
The signature is public, so a thief gains nothing. `spec/handover/src/only_holder.rs` is the model.

02233261 would take such a record for another node's. So it is written only from protocol version 3, after which nobody can roll back. A network stays exposed until then.

**Test.** `a_bare_quorum_commits_after_the_only_holder_of_a_checkpoint_is_restored`, which now restores at nine moments.

**Cost.** Each record grows by 60 bytes and a bit for each seat. There is no further write or message.
