# I703. `GrpSts` `RJCT` with `TxSts` `ACCP` settled

**Found by** a tester who tried other schemes' messages.

**How it showed.** The hold settled, though ISO forbids that pair. Reading the code showed two more: with several groups all were ignored, and an agent or a date in a transaction overruled another in its header.

**Cause.** A group or a header served only as a default, so a contradiction was never seen.

**Fix.** `groups.rs` and `rules.rs` refuse a transaction that contradicts its group, its header or itself.

**Test.** `each_status_is_held_against_its_own_group`, `a_payment_that_breaks_a_rule_across_elements_cannot_be_sent` and `only_a_status_that_fits_a_payment_in_every_field_ends_its_hold`.
