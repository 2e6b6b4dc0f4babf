# S441. A request from before the move to version 3 pays its key twice

**Found by** a tester of idempotency keys.

**How it showed.** A keyed file waited over the move. Another host paid its key, before or after `submit`, and both paid.

**Cause.** The file has no tag, and a folder stopped reading the log as soon as it saw version 3.

**Fix.** After a move, all three outboxes read on for one window of sequences ([2001](../2001-what-the-ledger-did-not-know-of-a-key.md)). `epochal submit` sends no such file under version 3 unless its sequence is used.

**Test.** The three whose names begin `test_a_file_` in `test_untagged_keys.py`, in `sdk/faults`.

**Cost.** On an upgraded network, keyed calls read the log as under version 2 for 524,288 more sequences, their own receipts included. A waiting file must be written again.

**What is left.** An SDK's `submit` gets only bytes, which need not show that they have a key, and nothing can stop a request that is in flight. Either pays again if the other folder was first. Only the ledger could refuse them, but it cannot tell a key's nonce from the gateway's. That was not built, and `test_a_file_from_before_the_move_does_not_pay_its_key_again` is marked for Python and Java.

**An attempt.** Python's `submit` was made to check as the command does, for a request with a nonce and the deadline that stands for none. It passed the marked test. But `Outbox.sign` reads no log and so signs just such requests, and a program that gives those to `submit`, as it could with 02233261, then paid nothing under version 3. The check also misses a request that has a deadline or is in flight, so it was left out.
