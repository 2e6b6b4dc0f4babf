# 503. Z4: the search of a public archive gives up on a sender whose sequences are scattered

It is open, and is what remains of [B12](132-receipts-in-public-archives.md). `so_it_is_behind_many_that_each_hold_an_earlier_and_a_later_sequence` is expected to fail.

**How it shows.** A sender reserves sequences, and uses one of them beside its current ones in each of over 400 later volumes. Once only the public archives hold an earlier entry of that sender's, no node finds it by its
sequence. The caller is told to retry, and never that there is no entry. The receipt is still served by its position. Nobody can do this to another sender.

**Cause.** Above a single volume, an index has only each sender's lowest and highest sequence. So the search opens each of those volumes, and ends after 448 indexes.

**What would cure it.** Exact runs of sequences, as a node's own summaries have had since [189](189-l1-one-lookup.md). That changes the indexes in the archives, and was not built. Lifting the limit would let
[an archive that lies](314-indexes-that-rot-or-lie.md) make every search read the whole index. Searching from the oldest only moves the fault to the reserved sequences themselves.
