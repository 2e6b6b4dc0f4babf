# D211. After a waiver, a lost index of statements is never built again

**Found** by a tester of other testers' leads. The node said `ready`, with no trouble.

**Cause.** The index executes the log from genesis.

**Fix.** In part. The status now shows `TROUBLE`, and says to copy `statements/` from another node. We looked at beginning from the node's state. A statement's completeness is proved from its client's list, of which the state holds too little to prove the earlier items, and the index has no way to copy a state. That was not built, so the bug stays open.

**Tests.** `waived_statements`, of which one is expected to fail.

**Cost.** None.
