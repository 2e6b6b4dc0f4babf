# R503. A payroll with no waiting request could not be abandoned

**Found by** a tester of the fixes to payrolls and to `verify`.

**How it showed.** The first part had settled unanswered, so `void` exited 1. The operator paid the corrected rest under a new key all the same, and the run that the command then demanded paid the old rest too.

**Cause.** Only a signed request can be voided, and a later run could not shorten the first one's deadline.

**Fix.** The earliest deadline counts, so a run with one that is past ends every unsigned part. That needs no new option.

**Test.** `test_a_deadline_that_is_past_abandons_a_payroll_with_nothing_to_void`, in `sdk/faults`. The tester's script follows the earlier advice, and so still pays: to run an unfinished payroll again is to ask for that.
