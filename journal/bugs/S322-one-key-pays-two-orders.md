# S322. One key paid two different orders

Found by a tester of the clients.

**How it showed.** A folder sent its stored order although it had read another order under that key in the log.

**Cause.** The stored request took precedence.

**Fix.** The call sends nothing, is unknown, and names the sequence to void. After that void, the key is refused as reused.

**Test.** In `sdk/faults`, `test_a_stored_order_is_not_sent_once_its_key_has_paid_another`.

**Since then.** The search of the log is gone, with the tests that were only about it ([2510](../2510-import-old-keys-once.md)). `sdk/faults/test_import.py` tests what took its place.
