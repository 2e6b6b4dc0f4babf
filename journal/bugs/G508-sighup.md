# G508. SIGHUP killed a gateway

**Found by** a tester of the gateway, as a lead.

**How it showed.** The signal that has a node reload ended a gateway.

**Cause.** It had no handler.

**Fix.** The gateway ignores it.

**Test.** `a_gateway_outlives_sighup`.

**Cost.** A gateway outlives its terminal, as a node does.
