# S319. After a waiver of history, a client pays under no new key

Found by a tester of the clients.

**How it showed.** Keyed payments waited out their timeout, and the error said only to try again.

**Cause.** An outbox needs each receipt that it has not seen, and those are gone.

**What failed.** A search that skips what is gone paid a lost key twice, which was [S504](S504-a-key-below-missing-history.md).

**Fix.** An outbox reads no past receipt, since the ledger has every key after an import ([2510](../2510-import-old-keys-once.md)).

**Test.** In `sdk/faults`, `test_a_new_folder_takes_a_key_after_a_waiver_of_history` and `test_an_import_ends_although_history_is_missing_and_frees_no_key`.
