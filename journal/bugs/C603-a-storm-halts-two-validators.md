# C603. A storm of rot halts two validators (open)

**Found by** `two_validators_heal_from_storms_of_rot_and_read_errors`, whose seed 493 began to fail with the fix of [K501](K501-rot-beyond-parity-at-every-holder.md).

**How it showed.** Both validators had lost their states, and each a different entry. Both were still copying after 120 s, and no transfer was saved. The test's other seven seeds pass.

**Cause.** It has not been traced. K501's fix mends nothing while a node has no state, but it adds writes to each repair, which changes the course of a seed. Such storms [have halted now and then](../2200-leads-on-rot.md) with earlier builds too.
So we take it for an older fault that this seed now reaches, perhaps [N433](N433-scattered-rot-without-saved-hashes.md). We did not confirm that, nor run the seed again without that fix.

**Why it is open.** No fix has been tried.

**Test.** `two_validators_heal_from_a_storm_that_leaves_each_with_a_gap_and_no_state` runs that seed unchanged, and is expected to fail. It rests on that one seed.
