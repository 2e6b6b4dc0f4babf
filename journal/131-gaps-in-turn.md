# 131. D9: nodes could not fill each other's gaps

**How it showed.** In 8 of 20 cases, two nodes that held every entry between them both kept a gap for good.

**Cause.** A node asked only for its lowest gap, and a peer cannot prove the entries just before a gap of its own.

**Fix.** The store reports every gap, and takes a page in any. A gap that brings nothing gives way to the next, with a patience that doubles.
The highest gap of all can always be proved by a node that holds it.

**Test.** `two_nodes_that_hold_the_whole_history_between_them_both_become_whole`, whose driver now asks for each gap as the replica does, and
`a_gap_that_nobody_fills_gives_way_to_each_other_in_turn` for the replica.

**Cost.** None.
