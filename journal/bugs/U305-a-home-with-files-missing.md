# U305. `verify` passed a home with files missing

**Found by** a tester of the operator's tools.

**How it showed.** With checkpoint 2 missing and 3 garbage, or a segment missing with its index, it exited 0.

**Cause.** Both walks along the checkpoints ended in silence at a hole, and nothing looked for gaps in a home.

**Fix.** A home gets [the check of the history](../1781-one-check-of-the-history.md) that a backup gets, and every checkpoint past a hole is read.

**Test.** `a_missing_checkpoint_hides_no_damage_beyond_it`, `a_home_without_a_checkpoint_and_an_archive_with_nothing_do_not_pass`.

**Cost.** None.
