# N412. A node that is cut off keeps its cosigner from a copy (open)

**Found by** a review of the cosigner (journal 1085), and now reproduced in the simulator.

**Cause.** The cosigner serves one connection for as long as that pings, whether or not its node reaches any peer.

**An attempt** had a node give its cosigner up once it had been without any peer for a while. It passed this test and 171 other scenarios. It was not merged, since it adds a timer, misses a node that still has one peer, and has had no tester.

**Test.** `a_node_that_reaches_only_its_cosigner_gives_way_to_a_copy_that_reaches_its_peers`, which is expected to fail.
