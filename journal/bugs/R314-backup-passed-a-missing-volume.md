# R314. `backup` and `verify` passed though the public archives lacked a volume

**Found** by a tester of the fixes to `backup` and `verify`. The restored node served no receipt of that volume.

**Cause.** Only a gap's first and last volume were looked for.

**Fix.** An archive counts only if it shows every volume of the gap that is not waived, and the node has recorded no loss of its. The volumes are not read, so rot that the node has not met goes unseen.

**Test.** `safe_copies::a_gap_below_the_archived_position_is_excused_only_while_the_node_can_reach_two_public_archives`.

**Cost.** One listing of each public archive for each gap, or a question for each volume if it refuses listings.
