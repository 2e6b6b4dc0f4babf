# 092. What bounded a cold state

**Problem.** With page readers ([journal 065](065-pages-ahead-of-execution.md)), one ledger with 12 GB in 1 GB of memory still did 17,000 uniform
transfers a second. The target was 45,000.

**What the profile showed.** The background lane was the busiest thread, and wrote 16 KB for each transfer where 8 were expected. An account
had gained a count of postings, so a transfer dirtied four words and not two, and write-back advanced by a page for each. That had cancelled
the page readers' gain. Varying the pace, in one run of 8 s each on a quiet EPYC:

| Words for each page rewritten | Transfers a second | Bytes written for each |
|---|---|---|
| 1 | 21,300 | 17,293 |
| 4 | 37,200 | 5,378 |
| 16 | 43,650 | 2,487 |

With 4 GB of page cache in place of 1, the second row became only 40,125, so reclaim was not the limit. Even in the last row the pipeline of blocks
was empty a third of the time. One flush of 512 pages was in flight at once, each waited for a sync of the log, and the executor copied those
pages only for the store to drop them.

**Options.**

| | |
|---|---|
| A slower pace, with words of 12 bytes in sorted vectors (1511c5e) | The rows above. At 12 words a page they would take 80 bytes a page, which is more than the tree |
| **A slower pace, with words in the encoding of effects, eight pages to a group; and flushes of 4,096 bare hashes** | 46,120 to 51,200, in about 40 bytes a page |
| A thread of its own for write-back | Not built. The lane was 38% busy at 16 words a page |
| Direct I/O, or io_uring | Not built. It needs unsafe code, or a thread for each read in flight |

**What it costs.** A pass holds six times as many transfers as at ce2520c. So a start reads that much more of the log's effects, and pruning lags
that much further. Adding a word to a group encodes the whole group again, which an adversary can raise to 4,096 words.

**Wrong guess.** That the saved hashes would need a sweep of their own. Writing neighbouring hashes together was enough.
