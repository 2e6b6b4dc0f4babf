# S441. A request from before the move to version 3 pays its key twice

**Found by** a tester of idempotency keys.

**How it showed.** A keyed file waited over the move. Another host paid its key, before or after `submit`, and both paid.

**Cause.** The file has no tag, and a folder stopped reading the log as soon as it saw version 3.

**First fix.** Outboxes read on for one window of sequences ([2001](../2001-what-the-ledger-did-not-know-of-a-key.md)). That could not stop a request in flight, or bytes that a program gave to an SDK's `submit`. A check in Python's `submit` was tried, and also stopped sound programs.

**Fix.** No key is taken until the import, and that takes the sequence of each request that still waits ([2510](../2510-import-old-keys-once.md)). So those bytes can never settle.

**Test.** `test_a_file_from_before_the_move_does_not_pay_its_key_again`, in `sdk/faults`, for all three clients.

**Cost.** A waiting file must be written again.
