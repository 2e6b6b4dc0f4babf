# S906. An import passed over history that was not waived

**Found by** a tester of the fix for [S702](S702-an-old-key-in-no-imported-outbox.md). It broke P53, and was never released.

**How it showed.** The client's node had a gap, as one has while it rebuilds. The import succeeded, and a left-out key of 486dc0ef from that gap paid twice. No later import reads the log again.

**Cause.** It took `HISTORY_MISSING` for final.

**Fix.** It stops, unless the ledger proves that some history is waived. A missing receipt does not show its position, so on a network with a waiver it still could not tell another gap from that one. That was [M1106](M1106-any-waiver-excused-any-gap.md).

**Test.** `test_an_import_passes_over_missing_history_only_after_a_waiver`, in `sdk/faults`.
