# Q310. A failover to a synchronous standby lost a paid order, and its key paid again

**Found by.** A tester of the clients and connectors.

**How it showed.** The primary restarted while a commit waited for its standby. The gateway then read that order, sent it, and said 200. The standby was promoted without it, and the same call paid again.

**Cause.** After a restart, PostgreSQL shows a commit that no standby has. The store alone knew the order's key.

**Fix.** Such a failover is a store that went back, and the order is found in the log by its tag ([1720](../1720-tags-in-the-gateways-requests.md)).

**Test.** `gateway::forgetting::an_order_that_was_paid_and_that_the_promoted_standby_lacks_is_not_paid_again`, in which a copy of the data stands for the standby.

**Cost.** Nothing beyond the tags.
