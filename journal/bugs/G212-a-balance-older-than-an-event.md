# G212. A balance was older than an event that had just been served

**Found by** a tester of the gateway.

**How it showed.** A site whose own node had paused served an event that the other site had stored, and then a balance and a statement from before it.

**Cause.** Only an outcome from the store raised the position below which the client takes no answer.

**Fix.** Every read of events does so too, in the one place that finds how far they reach.

**Test.** `a_site_whose_node_is_behind_gives_no_balance_older_than_an_event_that_it_served`.
