# G1055. The writer of events waited for a second connection while it held the only one (fixed)

**Found by** [a tester of the gateway](../3110-testing-the-gateway-and-the-treasury.md). No release had it.

**How it showed.** PostgreSQL was full, and left a gateway one connection. Each commit that was to empty the full root of the tree then held that connection until it failed. The events were copied again in the slow way, so nothing was lost.

**Cause.** The writer read the nodes of [the tree of references](../3101-events-in-runs.md) outside its transaction.

**Fix.** It reads them in the transaction.

**Test.** `references_move_down_their_tree_while_the_server_allows_only_one_connection`.
