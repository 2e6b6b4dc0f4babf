# C512. A sync deletes effects that a salvage needs

**Found by** the simulator's storm of rot, cut to two seats, with seed 531. It breaks P25, P94 and P147, beyond the fault bound. It shows with the fix of [N432](N432-a-commit-left-only-as-blocks.md) switched off too.

**How it showed.** A different commit had rotted at each validator. One began to sync from the other, which then lost its state too. Both stayed at `copying` for good.

**Cause.** A damaged segment is kept for its effects until the state's file has them. But the first chunk of a sync marks that file as invalid, and the sweep took this to mean that no effects were needed. It deleted the only sound record of the commit that had rotted at the server.

**Fix.** While there is no valid state, the sweep keeps every segment that has effects.

**Test.** `rot_everywhere::a_sync_that_loses_its_only_server_keeps_the_effects_that_a_salvage_needs`. Seeds 493, 531, 710 and 758 pass too. We have not tried it on real processes.

**Cost.** Damaged and redundant segments take their room on the disk until the sync ends.
