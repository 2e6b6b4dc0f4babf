# R1052. A lost request seemed to be waiting its turn

**Fixed. Found by** a tester of ordering, in reading.

**What happened.** Before a node sends a request again, it allows the time that all that it has sent would take at its present rate. If a large part was lost and a trickle of others is placed, that is many seconds.
The node instead objected, and an honest leader lost its term.

**Fix.** The allowance is made only while the node has no fault to find with the placing of its requests. In an overload it has none.

**Test.** `a_large_request_that_is_lost_beside_a_trickle_is_sent_again_to_the_same_leader`.
