# 465. V23: rot that a compaction met stopped the index of statements for good

A break of the fix for [V17](370-a-damaged-index-is-built-again.md).

**How it showed.** Sixteen bytes of an old table of the index were overwritten, and no query read them. The next compaction did. Every write then failed with an error that was not taken for damage,
so the index would have stopped, and stopped again after each restart.

**Cause.** The key-value store reports any failure of its background thread only as *poisoned*. A full disk does that too, so it was final.

**Fix.** A write that finds the store poisoned reads all of it, and reports the error that this meets, if any. A rotten block then leads to a rebuild as other damage does, and a full disk still does not.

**Test.** `a_rotten_block_that_only_a_compaction_reads_is_taken_for_damage`. It shows the verdict, and V17's test shows the rebuild.

**Cost.** One reading of the whole index when it is poisoned.
