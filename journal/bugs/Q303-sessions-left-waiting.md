# Q303. Gateways filled PostgreSQL with sessions while its standby was down

**Found by** a tester of the clients and connectors.

**How it showed.** With the synchronous standby down, the server came to let nobody in.

**Cause.** A commit kept its lock while it waited for the standby. Each attempt that timed out left a session waiting for that lock, since such a session does not notice that its client has gone.

**Fix.** Each transaction gives up waiting for its lock before the gateway does.

**Test.** `a_gateway_that_gives_up_waiting_for_a_lock_leaves_no_session_behind`.
