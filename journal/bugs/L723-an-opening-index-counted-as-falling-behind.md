# L723. The lab took an index that was still opening for one that falls behind

**Found by** a tester of the lab, before any release had it.

**Cause.** A node says that it is ready before its index of statements has opened, and the lab then began the load. On a saturated disk the opening took over seven seconds.
The index stayed at position 0 for the whole of a short run, which then failed for a lag that kept growing.

**Fix.** Where nodes keep statements, the lab starts the clock only once each founder answers a call for a statement. The rule for a growing lag has not changed.

**Test.** `a_deployed_run_serves_only_tls_archives_and_reports_its_lags_and_its_changes_of_leader` and `the_bulk_sender_gets_every_receipt_through_a_crash_a_freeze_and_a_close`,
in `testing/lab/tests/runs.rs`, failed in this way. They do so only on a slow disk.
