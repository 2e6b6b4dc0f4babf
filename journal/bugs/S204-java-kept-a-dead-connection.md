# S204. Java never left a connection that had gone silent

**Found by** a tester of the SDKs. After a firewall forgot its connections, every call failed for as long as the test ran.

**Cause.** The channel had no keepalive, so each new stream used the dead connection.

**Fix.** It pings after 10 s of silence during a call, and connects again after 10 s more. Rust has a keepalive already, and Python drops a connection whose call timed out.

**Test.** `FailoverTest.aConnectionThatAFirewallHasForgottenIsMadeAgain`.

**Cost.** Recovery takes about 20 s.
