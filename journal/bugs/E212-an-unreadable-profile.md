# E212. An unfinished payroll exited 1 when its profile could not be read

**Found by** a tester who followed up the other testers' leads.

**How it showed.** A run exited 4 with all its rows paid. After a slip in the profile, the rerun exited 1.

**Cause.** Each place that could fail had to ask about the register itself, and one did not.

**Fix.** Every failure is judged in one place ([1761](../1761-the-exit-status-follows-from-what-was-sent.md)).

**Test.** `test_an_unfinished_payroll_stays_unknown_while_its_profile_cannot_be_read` in `sdk/faults/test_payroll.py`.

**Cost.** A batch whose profile does not exist exits 4.
