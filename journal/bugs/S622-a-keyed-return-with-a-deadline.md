# S622. A keyed return with a deadline blocks an equal one under another key

**Found by** a tester of the fixes to outboxes and payrolls.

**How it showed.** Under protocol version 2, one folder returned 1.00 with a key and `--deadline`. Another folder's next 1.00, under another key, exited 4.

**Cause.** Such a request has its key's nonce, but 02233261 gave a random nonce to each request that had a deadline and an external signing key. So an outbox took neither to show its key, and the fix of [S512](S512-a-later-acceptance-was-called-refused.md) doubts returns wherever they lie.

**Fix.** All three clients pass over a like answer that has a nonce and the outbox's own signing key, if they can read that key. No release has given such a key a random nonce.

**Test.** `test_a_keyed_return_with_a_deadline_does_not_hold_up_another_key`, in `sdk/faults`.

**Cost.** The rule assumes that a key is not both in a file and in a module, which holds for those that the command generates. If one is, and 02233261 made a keyed return with a deadline through the module, a folder that uses the file can make it again.

**Still open** if the signing key is external or has been replaced, as the marked `test_a_keyed_return_with_a_deadline_holds_up_no_key_after_a_rotation` shows. The request then looks just like one of 02233261 that may be this key's, and to pass it over could return twice. A mark in the deadline's last digits would tell most of them apart, but that changes what is signed, and was not built. Requests under version 3 have a tag, and are not affected.
