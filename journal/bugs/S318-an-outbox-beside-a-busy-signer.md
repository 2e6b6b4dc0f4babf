# S318. Python's outbox never caught up with a signer of 600 requests a second

Found by a tester of the clients.

**How it showed.** Every call was unknown after 30 s, and the backlog grew.

**Cause.** Each receipt took a call of its own, and Python made 300 to 400 a second.

**Fix.** Python fetches a backlog below the floor in batches. It submits an unsigned void under each sequence, which nodes answer with the receipt. The tester's case then read 14,402 receipts and paid in 5 s, in one run. In all clients, an earlier release's folder skips its past (journal 1900).

**Test.** In `sdk/faults`, `test_python_reads_a_backlog_in_batches` and `test_an_earlier_releases_folder_reads_only_what_followed_its_last_signing`.

**Cost.** A signer can still outrun an outbox, at a higher rate. A node that is behind refuses those voids, and charges the caller for them.

**Since then.** The search of the log is gone, with the tests that were only about it ([2510](../2510-import-old-keys-once.md)). `sdk/faults/test_import.py` tests what took its place.
