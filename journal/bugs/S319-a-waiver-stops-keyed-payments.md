# S319. After a waiver of history, a client pays under no new key

Found by a tester of the clients.

**How it showed.** Keyed payments waited out their timeout, and the error said only to try again.

**Cause.** An outbox needs each receipt that it has not seen, and those are gone.

**Fix.** From protocol version 3 on, the state keeps the keys ([2000](../2000-the-ledger-keeps-keys.md)), and a folder reads nothing that follows its first call. On a network that began with version 3, it also stops at receipts that nodes say are gone. Only a release that is older than the network could have left a key there.

**Still open** for a new folder on an older network. A waived request may be the only trace of a key, so no rule can both take every new key and refuse that one. The error says which sequence to write into `since`.

**An attempt.** A search that always skips what is gone was built in Python. It took the new key, and then paid a lost key twice under version 2, which is [S504](S504-a-key-below-missing-history.md) for every key of that version. 02233261 did not stop here only because it looked for no lost key. The stop was kept, since it can be ended by hand and a second payment cannot.

**Test.** In `sdk/faults`, `test_a_new_folder_takes_a_key_after_a_waiver_of_history`. `test_a_new_folder_takes_a_key_after_a_waiver_under_version_2` is expected to fail, and `test_the_error_after_a_waiver_of_history_says_how_to_go_on` follows the advice.

**Cost.** That first call waits for up to its timeout.
