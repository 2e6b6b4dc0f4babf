# D501. SIGHUP killed a cosigner

**Found** by following a tester's lead. Its validator then stopped voting.

**Cause.** The node and the gateway set a handler, and the cosigner did not.

**Fix.** It sets the same one. That costs nothing.

**Test.** `starting::a_reload_does_not_kill_a_cosigner`.
