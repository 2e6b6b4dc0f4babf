# G503. Behind PgBouncer in transaction mode, a gateway failed with no advice

**Found by** a tester of the gateway, as a lead.

**How it showed.** A tester got 503 for every order.

**Cause.** The gateway's prepared statements belong to a session, which such a pooler gives to other clients.

**Fix.** A starting gateway finds out whether its connections keep their sessions, and refuses to start otherwise. Unnamed statements would work there, but a failover would then break no connection, on which the fix of [Q310](Q310-a-synchronous-failover-paid-twice.md) rests.

**Test.** `a_gateway_does_not_start_behind_a_pooler_in_transaction_mode`.

**Cost.** Two more logins at a start. A busy pooler could pass the check by chance.
