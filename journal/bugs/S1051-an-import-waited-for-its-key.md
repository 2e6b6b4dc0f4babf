# S1051. An import still waited for ever for an external key

**Found by** a tester of the clients, from reading ([3090](../3090-a-test-of-the-front.md)).

**Cause.** [S1002](S1002-a-signer-that-never-returns.md)'s fix bounded every signature of an outbox but one. That is the one with which an import enters old keys in the ledger.

**Fix.** It has the call's timeout too. The import may then be run again.

**Test.** `a_timeout_ends_an_imports_wait_for_an_external_key`.
