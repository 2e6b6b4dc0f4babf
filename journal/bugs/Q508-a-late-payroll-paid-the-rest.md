# Q508. A payroll whose deadline had passed paid every row after the 1,024th

**Found by** a tester of the clients and connectors. It came with the fix of S408, though 02233261 has it above 32 parts.

**How it showed.** At its next run the first part was refused as late, and the other 1,976 rows were paid.

**Cause.** A deadline that is given as a duration begins anew at each run, and the later parts were signed with the new one.

**Fix.** Every part is signed with the first part's deadline, which any host reads from that part's receipt.

**Test.** `test_a_payroll_whose_deadline_has_passed_pays_no_later_part`, in `sdk/faults`.

**Cost.** None.
