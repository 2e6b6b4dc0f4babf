# S425. A gateway believes its only endpoint for five seconds after that is cut off

**Found by** the author of the fix of [G219](G219-a-cut-off-site-said-none.md), of which it is the rest.

**Cause.** A node serves reads while its last certificate is under five seconds old. A gateway with no other endpoint has nothing to hold that against.

**Why it is open.** No fix has been built. To ask the committee would stop a gateway whose firewall lets it reach only its own node. The node would have to hear from a quorum after the read began, as in Raft's read index, which the API has no call for.

**Test.** `a_site_whose_only_node_is_cut_off_does_not_say_that_a_payment_does_not_exist` is expected to fail.

**Cost.** Nothing has changed.
