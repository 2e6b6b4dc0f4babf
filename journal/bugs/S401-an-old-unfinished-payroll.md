# S401. A payroll that 02233261 left unfinished passes for the next

**Found by** a tester of the clients, as a lead from the code.

**How it showed.** Next month's like file, with no key, exited 0 and paid nobody.

**Cause.** That release could end a payroll without recording its end (E201), so the file resumed it.

**Fix.** New records say that their end is recorded. If an older one has no key, and every part has its receipt already, the command writes the results, ends it, and exits 4.

**Test.** `test_a_payroll_that_an_earlier_release_left_unfinished_does_not_pass_for_the_next` in `sdk/faults`.

**Cost.** A true rerun of such a payroll exits 4 too, and its error says that it needs no further run.
