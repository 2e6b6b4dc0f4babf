# S624. A treasury's allowance was not checked, so its payroll stopped halfway

**Found by** a tester of the fixes to outboxes and payrolls.

**How it showed.** A client that was both the treasury and the holder of an allowance paid 1,500 of 2,500 rows to a third party, and exited 5.

**Cause.** The fix of [S601](S601-an-allowance-could-not-pay-a-payroll.md) checked no caps for a treasury, but the ledger charges its rows to others against its allowance.

**Fix.** The command checks the caps for each row whose payee is not the treasury's own.

**Test.** `payroll::a_treasurys_allowance_must_cover_its_rows_to_others_and_no_more`.

**Cost.** If a treasury's allowance would not cover all of a payer's rows, each run reads each of their payees.
