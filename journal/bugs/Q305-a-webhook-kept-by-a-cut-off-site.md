# Q305. A site that could not reach a receiver kept its webhook

**Found by** a tester of the clients and connectors.

**How it showed.** The other site could have delivered, and never did.

**Cause.** The deliverer went on with its heartbeat while it repeated a delivery.

**Fix.** After three seconds of failures it falls silent for long enough that another site takes over, and then tries again if none has.

**Test.** `a_site_that_cannot_reach_the_receiver_leaves_the_webhook_to_the_other`.

**Cost.** A lone gateway's later repetitions are three seconds further apart.
