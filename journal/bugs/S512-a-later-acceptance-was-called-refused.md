# S512. A folder that had begun called 02233261's later acceptance refused, and returned twice

**Found by** a tester of the fixes to outboxes.

**How it showed.** In a rolling upgrade, the old host accepted a hold and returned 3.00, each under a key. On the upgraded host the same `accept` exited 3. The same `return` said to give `--already-returned`, and then returned 3.00 more.

**Cause.** A payment that was newer than the folder was doubted only if it had the key's reference, which these lack. Returns were not doubted at all ([Q506](Q506-a-lost-answer-to-a-hold.md)).

**Fix.** All three clients doubt a like `Accept`, `Reject` or `Return` wherever it lies. The command marks those that it signs with no key, so that they are not doubted ([2400](../2400-which-like-payments-are-doubted.md)).

**Tests.** In `sdk/faults`, `test_a_folder_that_has_begun_doubts_only_an_earlier_releases_answer_to_a_hold`, `test_an_earlier_releases_return_is_not_made_again` and `test_a_return_with_no_key_does_not_hold_up_an_equal_one_with_a_key`. The tester's script now returns 3.00 once.

**Cost.** The command's mark takes 8 bytes. A key is unknown if the very same answer or return was sent with no key and no mark: by an SDK, by 02233261, or with `--deadline` or `--sequence`. The error says how to go on. [S621](S621-a-refused-answer-blocked-its-retry.md) and [S622](S622-a-keyed-return-with-a-deadline.md) narrow this, and [S623](S623-a-later-return-hid-the-first.md) completes the fix.

**Since then.** The search of the log is gone, with the tests that were only about it ([2510](../2510-import-old-keys-once.md)). `sdk/faults/test_import.py` tests what took its place.
