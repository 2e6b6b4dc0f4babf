# J503. A gateway whose former store was down took no order, and was healthy

**Found by** a tester of the fix of [A501](A501-a-gateways-keys-after-an-export.md), which caused it.

**How it showed.** With the old PostgreSQL stopped, every order got 503 and `/health` gave 200.

**Cause.** Each order reads the former stores, and the probe knew only the present one.

**Fix.** The probe reads a row of each former store too. Orders still wait for it, since a key might otherwise pay twice.

**Test.** `a_gateway_is_unhealthy_while_a_former_store_is_out_of_reach`.

**Cost.** At most one read a second of each former store.
