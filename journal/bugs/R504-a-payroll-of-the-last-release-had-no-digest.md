# R504. Q505 remained for a payroll that 02233261 had begun

**Found by** a tester of the fixes to payrolls and to `verify`.

**How it showed.** That release had signed three parts, another host finished the key from a shorter file, and the first then paid 52 rows again.

**Cause.** The fix of Q505 left out the rows' digest if the parts were already signed.

**Fix.** That exception is gone.

**Test.** `test_parts_that_an_earlier_release_signed_are_not_sent_once_other_rows_are_paid`, in `sdk/faults`.

**Cost.** The first repetition of a payroll that 02233261 finished signs one request.
