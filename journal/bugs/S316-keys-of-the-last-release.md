# S316. Keys that 02233261 paid are paid again by a new folder

Found by a tester of the clients.

**How it showed.** A lost key paid again if it had (a) a hardware key and a deadline, or (b) a reference of its own.

**Cause.** (a) The random nonce hid the reference. (b) The request has no trace of its key.

**Fix.** `used` records a hash of the whole payment, and no longer its reference. A key is unknown if the same payment is older than the folder and shows no key, unless the folder holds it under another. So a standing order that keeps its reference goes on in its own folder.

**Test.** In `sdk/faults`, the tests that name S316, and `test_a_lost_key_that_an_earlier_release_paid_with_its_own_reference_is_not_paid_again`.

**Cost.** A new folder also doubts a payment that was once made with no key and the same reference. Its error says which sequence to write into `since`, once. A standing order with such a past reads its folder at each call.

**Since then.** The search of the log is gone, with the tests that were only about it ([2510](../2510-import-old-keys-once.md)). `sdk/faults/test_import.py` tests what took its place.
