# G201. A dump was loaded under a running gateway, and a key paid again

**Found by.** A tester of the gateway.

**How it showed.** Two gateways shared PostgreSQL. After the load, the idle one signed a paid key again before it learned that its first sequence was taken.

**Cause.** The only signs of a store going back were the server's start and a falling counter, and an idle gateway saw neither.

**Fix.** Each signing transaction also reads the version of the identity row, which a load changes, and the gateway then fences ([1721](../1721-two-gateways-that-share-no-store.md)). The sweep also starts again from the lowest pending order.

**Test.** `gateway::forgetting::a_dump_that_is_loaded_under_two_running_gateways_pays_no_key_again`.
With tags alone, that test still paid twice.

**Cost.** One more row is read for each group of orders, in the same round trip.
