# I5017. One payee's statuses stopped its payer's whole inbox

**Found by** a tester of ISO 20022. A payee sent 4,000 `PDNG`s about a cent. The payer read 1,498 in a minute, and a third bank's instant payment expired behind them.

**Cause.** A `PDNG` is judged by the last posting before it. For each, the gateway read all the payment's events, and opened every status back to that posting.

**Fix.** A payment keeps the postings that have been read, with their positions, beside its history. Each status is opened once for that, and a `PDNG` takes a binary search.
To keep only the last posting, as the report proposed, would be wrong for a reader that begins at an earlier cursor.

**Cost.** 16 bytes of memory for each posting of a long history. The first enquiry about such a payment after a start opens all its statuses.

**Test.** `statuses_that_depend_on_an_earlier_one_take_no_more_work_to_read_than_others`, in `gateway/iso_current.rs`. It compares processor time, so a busy machine does not move it.
