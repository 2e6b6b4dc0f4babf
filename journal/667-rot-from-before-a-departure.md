# 667. R12: a leaver was released although an entry had already rotted at all its successors

The part of [U24](647-rot-that-nobody-has-met.md) that has a fix. [830](830-rot-in-a-successors-archive.md) has since added the node's own archive, and made the reading outlive a restart.

**How it showed.** An entry rotted on three disks of four, and nobody read it. The fourth member left, was told that it could switch off, and did. No node could serve the entry again.

**Cause.** A member claimed the history if it knew of no damage, and the scrub may not have read an entry for days.

**Fix.** When a leaver waits for its claim, a member first reads every entry up to that departure again, but for segments that its own archive holds too. Damage is reported before the end of the reading is,
so the claim then waits for the repair. A reading is never begun anew for a later departure, so frequent departures cannot keep it from ending. A claim that is on the log stands through a restart.

**Test.** `an_entry_that_rotted_before_a_member_left_is_fetched_from_it_before_it_is_released`, and `the_background_lane_reads_a_history_again_without_its_archive_and_reports_its_damage_first`.

**Cost.** No close, seat or payment waits, but the leaver does, and so an evicted member may connect for longer. The reading goes at up to 80 MiB/s, as a newcomer's backfill does. It is short for a member whose archive keeps up.
For one with no archive it is at least three and a half hours for each terabyte, at each close at which somebody leaves, and a restart begins it anew.
