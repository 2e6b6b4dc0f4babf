# Q904. A report of format 1 could not be replaced

**Found by** a tester, with reports that 486dc0ef had written. No release had it.

**Cause.** A command replaces only a file of its own kind, and took the format's number for part of the kind. So `disaster report`, `vouch` and `plan` refused an earlier report or plan as "perhaps a secret key".

**Fix.** They compare the kind alone.

**Test.** `a_report_and_a_plan_of_format_1_still_open`.
