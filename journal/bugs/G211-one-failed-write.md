# G211. One failed write stopped all orders, while `/health` said 200

**Found by** a tester of the gateway.

**How it showed.** Thirty seconds after a full disk had room again, each order still got 503. It was found again as J201.

**Cause.** Fjall takes no write after one has failed. The gateway passed that on as a passing fault, and `/health` only read.

**Fix.** The gateway exits after a failed write to a folder, as a node does. `/health` writes, at most once a second, so it also shows a PostgreSQL that is full or read-only.

**Test.** `a_gateway_exits_when_a_write_fails_and_takes_the_order_after_a_restart`.
