# N6011. A paused gateway's sign-off undoes a later sign-on (open)

**Found by** a tester of the clients and connectors, on 50ad08cc. It breaks the scheme's guide, by which a wait of 20 s orders the two calls.

**Harm.** Tier 2. A bank that was told that it is signed on is signed off, and gets no new holds.

**Steps.**

1. Start two gateways of one bank on one PostgreSQL. Pause the first with SIGSTOP.
2. Post `/v1/sign-off` to it, and keep the connection open, as a proxy would.
3. After 25 s, post `/v1/sign-on` to the second.
4. Resume the first. Five seconds later the directory has the bank signed off.

**Control.** Do not pause the gateway. It also did not show when the caller closed its connection.

**Cause, by reading.** `sign` (gateway/src/scheme/directory.rs) counts the deadline from when it runs. Nothing ties the request to the state that its caller knew.

**Proposed fix, not built.** Let the call carry a deadline, or the position that its caller last saw.

**Test.** It has none yet. [3401](../3401-testing-the-scheme-and-the-deployment.md#how-the-steps-are-set-up) says how the steps are set up.
