# S621. An acceptance or a return that was refused blocked its keyed retry

**Found by** a tester of the fixes to outboxes and payrolls.

**How it showed.** A return with `--deadline` and no key was refused for lack of funds. After a top-up, the same return under a key exited 4 on every run. The error said to write `since`, after which the folder paid again a key that another folder had paid with 02233261.

**Cause.** The fix of [S512](S512-a-later-acceptance-was-called-refused.md) doubted a like answer whatever its outcome, and even if the same folder had signed it with no key. The advice spoke only of keys that the folder had lost.

**Fix.** All three clients note a refused answer with no payment hash, and the command does the same for an answer that it has signed with no key. Both errors that name `since` now say which keys can then pay twice.

**Tests.** In `sdk/faults`, `test_a_refused_return_does_not_hold_up_its_retry_with_a_key`, `test_a_refused_acceptance_does_not_hold_up_its_retry_with_a_key` and `test_a_folder_does_not_doubt_its_own_return_with_a_deadline_and_no_key`.

**Cost.** If the ledger refused an answer that 02233261 had signed under a key, another folder can make it, once, under that key. A command with no key creates no outbox. So where there was none yet, an answer that was made with `--deadline` still puts an equal keyed one in doubt, as S512's cost says.

**Since then.** The search of the log is gone, with the tests that were only about it ([2510](../2510-import-old-keys-once.md)). `sdk/faults/test_import.py` tests what took its place.
