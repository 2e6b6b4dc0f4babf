# R502. A payroll of several parts refused a key of 96 to 100 bytes

**Found by** a tester of the fixes to payrolls and to `verify`. It came with the fix of Q505.

**How it showed.** The command exited 1, and said that a key takes 1 to 100 bytes.

**Cause.** The key of the rows' digest was the user's and five bytes more.

**Fix.** It is hashed, as the parts' keys are.

**Test.** `test_the_longest_key_pays_a_payroll_of_several_parts`, in `sdk/faults`.
