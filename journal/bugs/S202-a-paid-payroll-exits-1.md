# S202. A payroll that had paid exited 1, and overwrote its results

**Found by** a tester of the command and the SDKs.

**How it showed.** One run lost its answers, and a second finished meanwhile. The first then exited 1, and turned 3,000 results into `unknown`.

**Cause.** The status asked whether the register was unfinished now, and not whether this run had sent anything. The results were written whatever the file held.

**Fix.** The status follows from the run's own record ([1761](../1761-the-exit-status-follows-from-what-was-sent.md)). Results are merged under the register's lock. The payroll's record lists the digests of the files that its runs wrote, because last month's file may have the same name and rows.

**Test.** `test_a_run_that_hears_nothing_leaves_the_results_of_one_that_finished` in `sdk/faults/test_payroll.py`.

**Cost.** A run writes its record once more.
