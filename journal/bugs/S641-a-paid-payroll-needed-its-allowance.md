# S641. A paid payroll was called unfinished once its allowance was revoked

**Found by** a tester of the fixes to outboxes and payrolls.

**How it showed.** A rerun from a new folder exited 4, and said that the client had no allowance. Nothing was paid twice.

**Cause.** The check asked for an allowance even if no row was left to sign.

**Fix.** It asks for one only if an unsigned row draws on it.

**Test.** `payroll::a_paid_payroll_needs_no_allowance_in_a_new_folder`.

**Cost.** None.
