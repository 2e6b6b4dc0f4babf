# G1052. A command that had paid a BIC said that nothing was paid (fixed)

**Found by** [a tester of the gateway](../3110-testing-the-gateway-and-the-treasury.md). No release had it.

**How it showed.** `transfer --to BANKDEFF --idempotency-key K` paid, and the bank then listed another settlement account. The same command now exited with status 1 and `idempotency_key_reused`. That status tells a script that it may pay under a new key. A payroll with a BIC could not be resumed.

**Cause.** Each run looked the BIC up anew, so one order made two different requests.

**Fix.** The first run's account counts, if the BIC can have stood for it. The command takes it from the outbox, or from a payroll's record. A host that has neither exits with status 4. It has then learnt the first request from the ledger, so its next run gives the receipt.

**What is left.** Such a host cannot finish a payroll, since the log has only a digest of the later rows. Nor can it find the first request while the BIC has no account at all. It keeps to status 4, and says to give the account or to use the first host.

**Test.** `a_key_that_has_paid_a_bic_keeps_its_outcome_once_the_bank_lists_another_account`.
