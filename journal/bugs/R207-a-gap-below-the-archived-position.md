# R207. `backup` excused a gap that the node had to fill

**Found by** a tester of the operator's tools.

**How it showed.** A node that lists no public archive had a gap from 56 to 82, and `backup` exited 0.

**Cause.** Every gap below the ledger's archived position was excused.

**Fix.** `backup` uses the node's own rule: two archives that its config and the ledger both name must be within reach. Each must show the gap's first and last volume ([1781](../1781-one-check-of-the-history.md)).

**Test.** `a_gap_below_the_archived_position_is_excused_only_while_the_node_can_reach_two_public_archives`.

**Cost.** Two small requests to each public archive for each gap.
