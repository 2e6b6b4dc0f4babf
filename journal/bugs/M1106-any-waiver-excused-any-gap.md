# M1106. Any waiver excused any gap in an import

**Found by** the tester of [S906](S906-an-import-while-history-is-missing.md), as what its fix left. It broke P53, and was never released.

**Cause.** A missing receipt does not show its position. So once the governors had waived anything, an import took every missing receipt for waived, even while the client's node was rebuilding. A key of 0.3.0 from that gap, whose outbox was lost, could then pay twice.

**Fix.** The import also needs an endpoint whose status says that it is *whole*, which means that it holds all the history that is not waived. It then reads the missing receipts again, since the node may have become whole only just then.
The status has no proof, and nor has the answer that a receipt is missing. One honest endpoint that has the receipt still gives it.

**Test.** `test_an_import_passes_over_missing_history_only_after_a_waiver`, which now waives too little first. It had itself rested on the bug: it waived 600 entries where 601 were lost.
