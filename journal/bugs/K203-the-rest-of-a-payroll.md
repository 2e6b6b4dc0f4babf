# K203. The rest of a payroll under a new name paid the rows in flight twice

**Found by** the authors, who left it open in 1095. It was reproduced by a tester of the command and the SDKs.

**How it showed.** The `unknown` rows of an unfinished payroll were saved as a short file, and were paid again.

**Cause.** A short batch looked in the register only for its own name.

**Fix.** It is held against every unfinished payroll of its client's, by the rule that long ones already had.

**Test.** `test_the_rest_of_an_unfinished_payroll_is_not_paid_under_a_new_name` in `sdk/faults/test_payroll.py`.

**Cost.** While a payroll is unfinished, another batch needs an idempotency key.
