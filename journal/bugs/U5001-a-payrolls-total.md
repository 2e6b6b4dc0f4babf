# U5001. A payroll's total included the rows that were refused

**Found by** a tester who followed the guides.

**How it showed.** It printed "Paid 2 of 3 transfer(s), for 1249.50 EUR", where 1239.50 had been paid.

**Cause.** The line gave the total of the file.

**Fix.** It adds up the paid rows. `--json` has that sum as `paid_totals`, and `totals` stays the file's. It costs nothing.

**Test.** `test_the_sum_that_a_payroll_prints_is_of_what_it_paid`. A test of kills had asserted the wrong sum.
