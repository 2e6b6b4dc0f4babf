# R313. No backup passed once the first public volume was waived

**Found** by a tester of the fixes to `backup` and `verify`. The node was whole, yet both said that it lacked all archived entries.

**Cause.** The fix of R207 looked for a gap's first and last volume, even if they were waived.

**Fix.** Waived volumes are not looked for.

**Test.** `safe_copies::a_gap_below_the_archived_position_is_excused_only_while_the_node_can_reach_two_public_archives`.

**Cost.** None.
