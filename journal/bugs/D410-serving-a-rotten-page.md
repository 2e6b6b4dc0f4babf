# D410. Serving a rotten page to a peer closed the ledger

**Found** by a tester of the operator's tools. One of two validators got a new disk, and both were then `copying`, so nobody served receipts.

**Cause.** Damage that was met for a peer began a repair, as damage that a payment meets must.

**Fix.** The peer is told to ask again, and the page is treated as one of the scrub's suspects (C313): the ledger stays open, and peers are asked for the page. If nobody has it, the newcomer cannot finish until a backup is restored.

**Tests.** `rot_everywhere::a_peer_that_asks_for_a_rotten_page_does_not_cost_the_only_holder_its_ledger`.

**Cost.** None.
