# 314. Y5 and Y6: a public archive's request index can rot unnoticed, or make a search dear

Both are open. An index is only a hint, so neither loses an entry or gives a false receipt.

**Y5.** A publisher asks only whether an index is there. If the same one rots in every archive, its receipts cannot be found by their requests, once no node holds them. To repair it, delete
it and restart the publisher. A fix must read the indexes back, in turn. `a_publisher_replaces_an_index_that_has_rotted` is expected to fail.

**Y6.** A search opens up to 448 indexes of up to 256 MiB in one archive before it tries the next, with no budget of bytes or of time.
`a_lying_archive_costs_a_search_no_more_than_the_largest_index` is expected to fail: one receipt costs 480 MiB.
