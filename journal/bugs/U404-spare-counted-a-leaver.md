# U404. `spare` counted a member that was about to leave

**Found by** a tester of the operator's tools.

**How it showed.** The node was stopped during the roll call. The close took the leaver's seat, and the log halted.

**Cause.** Like R318, it looked at the sitting committee alone. That fix had covered only evictions.

**Fix.** The others must also be a quorum of the worst committee that the next close can seat: with every pending leave, removal and cut among those that count, and every rise among the rest.

**Test.** `a_seat_that_may_shrink_or_go_at_the_next_close_makes_another_spare_only_if_it_is_not_needed_then`.

**Cost.** A node may not be spare until a pending change has taken effect or been withdrawn.
