# K5006. Next month's payroll finished this month's, and exited with 0

**Found by** the author of [S446](S446-next-months-payroll-is-not-paid.md), as what that left. It broke P62.

**Cause.** A payroll with no key goes by its file's name and rows. So next month's like file is the same command as a rerun, and it reported success although it was not paid.

**Fix.** The record keeps when the file was last written. If that has changed, or the payroll began over 12 hours ago, a rerun still finishes it. But it exits with 4, says which payroll it has finished, and says how to pay a new one.

**Not taken.** Never letting a rerun succeed is the only rule with no guess in it. It would break the guide's one way to recover, for every script with no key.

**What is left.** The same command on an untouched file within 12 hours is a rerun. Only a key can say otherwise.

**Cost.** A script with no key that writes its file anew before each retry gets 4 from the run that finishes.

**Test.** `test_next_months_file_does_not_succeed_by_finishing_this_months_payroll`.
