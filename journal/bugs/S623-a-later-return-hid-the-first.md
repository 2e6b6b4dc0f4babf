# S623. A folder's own return hid an equal one of another folder

**Found by** a tester of the fixes to outboxes and payrolls.

**How it showed.** With 02233261, two folders each returned 1.00 of one payment, under keys A and B. The second upgraded, was given A, and returned 1.00 again.

**Cause.** An outbox looked only at the last like request, and dropped its doubt if the folder had that one.

**Fix.** All three clients go through every like answer. The error names the first that the folder lacks, so that its advice skips no other.

**Test.** `test_a_folders_own_return_does_not_hide_an_earlier_one`, in `sdk/faults`.

**Cost.** A keyed answer reads one receipt, and the folder, for each like answer that shows no key. Equal instalments that 02233261 returned are doubted, one at a time, if their files were deleted.

**Since then.** The search of the log is gone, with the tests that were only about it ([2510](../2510-import-old-keys-once.md)). `sdk/faults/test_import.py` tests what took its place.
