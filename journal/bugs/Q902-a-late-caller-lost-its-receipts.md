# Q902. A caller that came late got errors for its receipts

**Found by** a tester of the bulk call. No release had it.

**Cause.** A client that keeps its position gives a receipt only once the disk has that. The wait ended at the list's deadline, but began only when the caller asked. So a caller of `submit_all` that was busy until then
was told *unknown* for payments whose receipts had come in time.

**Fix.** The disk's deadline runs from when the caller asks. For `submit` that is the same moment as before.

**Test.** `a_receipt_that_came_in_time_is_given_though_its_caller_asks_after_the_deadline`.
