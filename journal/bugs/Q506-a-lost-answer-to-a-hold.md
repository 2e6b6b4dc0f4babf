# Q506. A new folder called an earlier release's acceptance refused

**Found by** a tester of the clients.

**How it showed.** 02233261 accepted a hold under a key. The same command in a new folder exited 3. A partial return could be made twice.

**Cause.** The search for like payments left out `Accept`, `Reject` and `Return`.

**Fix.** All three clients look for those too, and call the key unknown. The rejection that ends a payroll is left out, since all payrolls have the same one.

**Test.** `test_an_earlier_releases_answer_to_a_hold_is_not_called_refused_in_a_new_folder`, in `sdk/faults`.

**Cost.** A new folder also doubts such a request if an earlier release made the very same with no key.

**Returns.** The doubt was undone for them at first, since a keyed return that raced one with no key then exited 4. It came back with the fix of [S512](S512-a-later-acceptance-was-called-refused.md), whose tests cover a new folder too.

**Since then.** The search of the log is gone, with the tests that were only about it ([2510](../2510-import-old-keys-once.md)). `sdk/faults/test_import.py` tests what took its place.
