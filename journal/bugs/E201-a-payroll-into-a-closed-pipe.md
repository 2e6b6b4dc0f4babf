# E201. A payroll whose output was not read swallowed next month's

**Found by** a tester who followed up the other testers' leads.

**How it showed.** January was piped to `head`, and exited 0. The same file in February said that 2,000 were paid, and moved nothing.

**Cause.** The record was marked finished only if the last line could be printed, while the status was 0 either way.

**Fix.** A closed pipe is no longer an error anywhere. The record is finished whatever came of printing, and if that write fails the status is 4. A run that resumes says when its payroll was begun.

**Test.** `a_payroll_whose_last_line_nobody_reads_does_not_swallow_the_next` in `crates/cli/tests/processes/closed_pipes.rs`.

**Cost.** None.
