# 503. Z4: the search of a public archive gave up on a sender whose sequences were scattered

What [132](132-receipts-in-public-archives.md) and [189](189-l1-one-lookup.md) left of B12.

**How it showed.** A sender reserved sequences, and used one of them beside its current ones in each of 512 volumes. The search for one of its first requests then ended without it, every time. Once only the public
archives hold that entry, its sender would be told to retry for ever.

**Cause.** Above a single volume, an index had only each sender's lowest and highest sequence. So the search opened each of those volumes, and it ends after 448 indexes.

**Fix.** The indexes hold exact runs of sequences, by the same code as a node's own summaries. Lifting the limit would have let [an archive that lies](314-indexes-that-rot-or-lie.md) make every search read the whole index.

**Test.** `a_request_is_found_behind_many_volumes_that_each_hold_an_earlier_and_a_later_sequence`, which searches indexes that it has written itself, with no log behind them.

**Cost.** The indexes have a new layout. As in a summary, the most scattered senders fall back to one span each in an index with over 2^20 runs. A search can still give up on such a sender, if that is so of some thirty indexes
of sixteen volumes each.
