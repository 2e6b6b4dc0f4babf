# S319. After a waiver of history, a client pays under no new key

Found by a tester of the clients.

**How it showed.** Keyed payments waited out their timeout, and the error said only to try again.

**Cause.** An outbox needs each receipt that it has not seen, and those are gone.

**Still open.** An earlier release's folder now skips what came before its last signing, and the error says which sequence to write into `since`. A folder that has not seen a waived request still stops until a person does that. To skip it in silence could pay a lost key again, which is worse.

**Test.** In `sdk/faults`, `test_a_new_folder_takes_a_key_after_a_waiver_of_history` is expected to fail, and `test_the_error_after_a_waiver_of_history_says_how_to_go_on` follows the advice.
