# 314. Y5 and Y6: a public archive's request index could rot unnoticed, or make a search dear

An index is only a hint, so neither lost an entry or gave a false receipt.

**How it showed.** Y5: the same index rotted in every archive, and its receipts could no longer be found by their requests. Y6: an archive that lied made one receipt cost 480 MiB.

**Cause.** A publisher asked only whether an index was there. A search opened up to 448 indexes of up to 256 MiB in one archive before it tried the next.

**Fix.** A publisher reads its indexes back in turn, and replaces one that fails its checksums. In a search the archives take turns of 16 indexes. A lookup reads at most 4 MiB, and a search 512 MiB from one archive.

**Tests.** `a_publisher_replaces_an_index_that_has_rotted`, `a_lying_archive_costs_a_search_no_more_than_the_largest_index` and `a_lying_archive_that_is_asked_first_has_one_turn_before_a_true_one`.

**Cost.** A publisher reads one volume's indexes every eight seconds. A long search asks every archive, where one would have done. A search for a request that no archive has still waits for each to reach its limit.
