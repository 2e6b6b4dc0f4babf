# G203. Many webhooks deadlocked a gateway on PostgreSQL

**Found by** a tester of the gateway.

**How it showed.** With 64 webhooks and no fault, orders got 503 for 15 s at a time while all twelve connections were idle.

**Cause.** A webhook did not poll its reading of events while it awaited its heartbeat. The suspended read kept a connection, or its turn for one, and the heartbeat needed one too.

**Fix.** Every read from PostgreSQL runs in a task of its own. That covers whatever else may stop polling, such as an event stream whose caller does not read.

**Test.** `many_webhooks_leave_connections_for_orders`.

**Cost.** One task for each read outside a transaction.
