# S602. A payroll that gave way to other rows was called finished

**Found by** a tester of payrolls, as a lead.

**How it showed.** Another folder went on with a payroll that had no key, from an edited file. The first folder exited 4, as it should. Its next run exited 1, and said that the payroll was finished and that a new key would pay it anew, while rows were `unknown`.

**Cause.** The register called such a payroll finished, so that it would hold up no other batch.

**Fix.** The record also says that it was superseded. The same file gets the first answer again, and any refusal that names the payroll says to read the other folder's results.

**Test.** `test_a_payroll_that_gave_way_to_other_rows_is_never_called_finished`, in `sdk/faults`.

**Cost.** One more field in a payroll's record.
