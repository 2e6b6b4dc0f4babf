# 550. Z10: a disaster plan dropped saved transfers whose entries were spread over two reports

It was found by attacking [Z1 and Z2](501-a-report-signed-with-retired-keys.md).

**How it showed.** Two survivors had no state, and the third lagged. One had stopped early, and the other's entries began where those ended, as they can after a state sync or in a report of the last 100,000.
Together they held the whole log. With `--accept-loss` the plan ended at position 26 of 37, or of 58 if there was a close.

**Cause.** Each report was tried once, in the order given. The fix of Z2 tried the close before all commits and never again, so that no order helped if there was one.

**Fix.** After each step the plan tries the close again, and then every report's commits, until none leads further.

**Tests.** `the_entries_of_two_reports_are_joined_in_whichever_order_they_come` and `the_entries_of_two_reports_are_joined_if_they_lead_to_a_close`.

**Cost.** A report may be tried once for each other one that has entries.
