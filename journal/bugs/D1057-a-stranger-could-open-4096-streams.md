# D1057. A stranger could open 4,096 streams on each connection to a gateway

**Found** by the builder of the gateway's server, and left to its tester.

**Cause.** The node's limit on what is read from a stranger had not moved to the shared crate.

**Fix.** A connection of HTTP/2 gets 8 KiB until it has shown a credential. It is asked to close after 32 calls with none, so that no probe is cut off in a call. The follower's page has the same limit.

**Test.** `gateway::service::a_stranger_gets_few_calls_of_http2_on_a_connection_and_no_probe_or_caller_suffers_for_that`.
