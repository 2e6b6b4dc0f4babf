# S408. An edited payroll on a second host pays a row twice

**Found by** a tester of idempotency keys, as a lead from the code.

**How it showed.** Only the second part had settled. A second host ran the key with a file in which a row of that part had moved into the first, and paid it again.

**Cause.** A host asks about the first part's key, but the parts settled in any order.

**Fix.** The first part settles before any other is signed. The rule that asked about 32 parts when funds were short is gone.

**Test.** `test_an_edited_file_does_not_pay_a_row_of_a_later_part_again`, in `sdk/faults`.

**Cost.** One more round trip for each payroll of several parts.
