# C314. A passing read error during write-back lost the state

**Found** by a tester of the core. After four seconds of `EIO` that only write-back met, payments went on. The first one that needed a skipped page halted the network, and no salvage succeeded.

**Cause.** Write-back skipped a page that it could not read, since the log had its effects. But it dropped the page's dirty words and moved the watermark on, so those effects were pruned. A flush of a shed page, a start and the end of a salvage made the same mistake.

**Fix.** The words of such a page stay dirty, and its band's watermark stays where it is until a later round has written them. The other bands go on. A start keeps its old watermarks, and a salvage is tried again.

**Test.** `read_errors_that_only_write_back_meets_lose_no_word_and_hold_the_log_only_while_they_last` covers rounds and flushes. The start and the salvage have no test of their own.

**Cost.** One more look at each page that a round changes. The log is not pruned while a changed page stays unreadable.
