# S425. A gateway believed its only endpoint for five seconds after that was cut off

**Found by** the author of the fix of [G219](G219-a-cut-off-site-said-none.md), of which it is the rest.

**How it showed.** A search for a final payment got 200 and no events.

**Cause.** A node serves reads while its last certificate is under five seconds old. A gateway with no other endpoint had nothing to hold that against.

**Fix.** Before the gateway says that there is nothing, its nodes ask a quorum for [a read index](../2260-a-read-index.md).

**Test.** `a_site_whose_only_node_is_cut_off_does_not_say_that_a_payment_does_not_exist`. It used to stand a proxy that replayed old proofs in for the node. That would now be a liar, so the test cuts a real node's links.

**Cost.** Such an answer waits for a round trip among the validators, and for the blocks that are certified by then. It gets 503 as soon as the quorum is lost, and not five seconds later.
