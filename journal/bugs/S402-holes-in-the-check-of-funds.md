# S402. A payroll that its payers cannot fund is begun

**Found by** a tester of the clients, as a lead from the code.

**How it showed.** It was partly paid, where it should have been refused whole.

**Cause.** The check counted a credit in another currency. It was also skipped if a short batch had paid the first part under the same key.

**Fix.** A credit counts only in the payer's currency, and every part that is not signed is checked.

**Test.** The two tests of `test_payroll.py` that name S402 in `sdk/faults`.

**Cost.** None.
