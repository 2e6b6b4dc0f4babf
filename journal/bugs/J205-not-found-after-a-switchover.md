# J205. A paid order got 404 after a switchover

**Found by** a tester of what the gateway assumes of its databases.

**How it showed.** For 11 s one site said 404 of an order that the other had reported as done.

**Cause.** The old primary stayed up and read-only. Only a login checked that a server takes writes.

**Fix.** Each read asks that too, in the same round trip, and fails if it does not.

**Test.** `a_server_that_was_demoted_is_not_believed_and_fails_the_health_check`.

**Cost.** One more short statement for each read outside a transaction.
