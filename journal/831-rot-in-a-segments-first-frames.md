# 831. R30: the reading before a claim missed rot that later cost entries

What [667](667-rot-from-before-a-departure.md) left of R12.

**How it showed.** One bit near the beginning of a segment was flipped. The pass found nothing, and every entry was served. When the segment was next scanned, as it is before an upload or if its index is lost, the node had a gap.

**Cause.** The pass read entries through the index. A scan has no index, and places a commit's entries by the head in the frame before, which may hold no entry.

**Fix.** The pass checks every frame up to the last entry that it covers, and the whole index. It also no longer misses the page cache for a segment that overlaps the one before.

**Test.** `no_bad_bit_that_a_pass_misses_costs_an_entry_at_the_next_scan` and `a_pass_finds_rot_beneath_the_page_cache_in_a_segment_that_overlaps_the_one_before`.

**Cost.** It also reads blocks that never committed, but parses no request. The scrub still reads as a client would, so it misses such rot, which is the later rot of [U24](647-rot-that-nobody-has-met.md).
