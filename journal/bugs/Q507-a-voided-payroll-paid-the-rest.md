# Q507. A payroll that was voided paid every row after the 1,024th

**Found by** a tester of the clients and connectors. It came with the fix of S408, though 02233261 has it above 32 parts.

**How it showed.** An operator voided all that a held-up payroll had signed, and paid a corrected file. The command then demanded that the first be finished, and that paid 1,976 of its 3,000 rows.

**Cause.** Only the first part had been signed, and a call-off counted for its own part alone.

**Fix.** Once a part is called off, [so is each that was not yet signed](R501-a-voided-payroll-signed-the-rest-of-its-group.md). Parts that were signed keep their own outcomes.

**Test.** `test_a_payroll_that_was_voided_pays_no_later_part`, in `sdk/faults`.

**Cost.** None.
