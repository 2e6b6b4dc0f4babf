# S446. Next month's payroll exits 0 and is not paid

**Found by** a tester of idempotency keys.

**How it showed.** Payrolls with no key had one file name. A host that was killed in March took for April's the receipts of the host that finished March. A file that had grown from a multiple of 1,024 rows paid only its new rows.

**Cause.** The parts were known to all hosts, but only one folder knew that the payroll had finished.

**Fix.** The end of such a payroll is one more key ([2001](../2001-what-the-ledger-did-not-know-of-a-key.md)). Only the folder that uses it first reports success.

**Test.** The two that name it in `test_payroll_hosts.py`, under both protocol versions, in `sdk/faults`.

**Cost.** One more entry, a refusal, for each payroll with no key.

**What is left.** If no run has reported March's success, a like file of its name still resumes it, as the manual says. Only a key can tell them apart.
