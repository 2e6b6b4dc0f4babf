# Q504. The host that upgraded last paid another host's keys again

**Found by** a tester of the clients.

**How it showed.** One host upgraded, and paid a key and a payroll under protocol version 2. Another made a payment with 02233261, upgraded, and paid both again.

**Cause.** An earlier release's folder read nothing below its last signing ([1900](../1900-only-a-nonce-is-a-tag.md)).

**Fix.** In all three clients it reads the whole past, as a new folder does. Its last floor is now in the file `known`. Below that it doubts no like payment, and stops at history that is gone ([S504](S504-a-key-below-missing-history.md)).

**Test.** `test_an_earlier_releases_folder_doubts_only_what_followed_its_last_signing`, in `sdk/faults`. It used to require that the past was not read.

**Cost.** After the upgrade, the first new key waits until the folder has read its client's past, unless someone writes `since`.

**Since then.** The search of the log is gone, with the tests that were only about it ([2510](../2510-import-old-keys-once.md)). `sdk/faults/test_import.py` tests what took its place.
