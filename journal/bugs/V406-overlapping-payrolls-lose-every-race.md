# V406. One of two overlapping runs of a payroll exits 4

**Found by** a tester of the fixes to idempotency keys. It came with the fix of [S408](S408-an-edited-payroll-on-a-second-host.md), and was never released.

**How it showed.** Two runs of a payroll of 20 parts started together in one folder. In 8 pairs of 36, one said that it had lost every race for a sequence. No row was paid twice.

**Cause.** A run looked for the payroll's record only before it asked the ledger about the parts. If the other run then paid the first part, this one took the payroll for another host's, and asked about each part that was not yet signed. A question reserves no sequence, so it races the other run's requests.

**Fix.** A run looks for the record again before each question, and after one that got no answer. If the record is there, it resumes the payroll, as it would have done had it started a moment later. The SDKs have no payroll.

**Tests.** The two in `sdk/faults/test_payroll_overlap.py`, which both failed without the fix. One holds the first question in a proxy until the other run has begun. Neither forces the case of a question with no answer. The tester's script failed in 2 pairs of 12 before the fix, and in none of 12 after it.

**Cost.** One read of the register before each question.
