# N411. The only holder of a new checkpoint is restored (open)

**Found by** the design of the cosigner (journal 1071), and now reproduced in the simulator.

**How it showed.** With one of four dead, one node alone had all three shares of a close. It was restored from just before that, and nothing committed for the minute that the test waits. A power loss in its place does no harm.

**Cause.** Once it has the checkpoint, a node has its cosigner erase the old half. The restored node cannot make its share again, and nobody else has it.

**Test.** `a_bare_quorum_commits_after_the_only_holder_of_a_checkpoint_is_restored`, which is expected to fail.

**Design, not built.** The signing record names the checkpoint that began its epoch. If it held that checkpoint's signature too, and were saved with the erasure, a restored node could certify the close that its ledger reaches.
The signature is public, so a thief would gain nothing. It needs a new form of the record.
