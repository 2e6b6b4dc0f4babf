# S511. An upgraded host paid again what another had paid with 02233261

**Found by** a tester of the fixes to outboxes. A reader of Q504's fix had seen it too, and it was listed under S447.

**How it showed.** Two hosts ran 02233261. One paid a key and a payroll. The other made an unrelated keyed payment, upgraded, and paid both again.

**Cause.** An earlier release's folder doubted no like payment from before its last signing, even one that had the reference which follows from the key.

**Fix.** In all three clients, such a payment is doubted wherever it lies ([2400](../2400-which-like-payments-are-doubted.md)).

**Test.** `test_an_upgraded_folder_doubts_a_key_that_another_folder_of_its_release_had_paid`, in `sdk/faults`, which is no longer marked. The tester's script now pays each once, under both versions.

**Cost.** An upgraded folder calls a key unknown if the very same payment was made with that key's reference and is not in the folder, as a new folder does. With a reference of its own, the payment is still [S447](S447-a-host-that-is-not-yet-upgraded.md).

**Since then.** The search of the log is gone, with the tests that were only about it ([2510](../2510-import-old-keys-once.md)). `sdk/faults/test_import.py` tests what took its place.
