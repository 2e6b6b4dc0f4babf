# S901. A second import made every folder forget the halves

**Found by** a tester of the fix for [S702](S702-an-old-key-in-no-imported-outbox.md). It broke P53, and was never released.

**How it showed.** An import had found keys of 486dc0ef in the log. The network was exported, and the client imported again on the new one, as the changelog says. A left-out key then paid twice.

**Cause.** An import asked what an earlier one had declared only once it found a half itself. The new network's log has none, so it declared that the ledger had every tag whole. Folders believe that first, and stopped asking about halves. A waiver between two imports could do the same.

**Fix.** An import whose folder is not ready always asks first, and an earlier declaration stands.

**Test.** `test_another_import_after_an_export_frees_no_key_that_was_left_out`, in `sdk/faults`.
