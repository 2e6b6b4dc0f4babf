# C201. Parity mended two sectors of a short segment, and not 32

**Found** by a tester of the core. Twelve rotten sectors of 97, at every holder, lost 150 receipts.

**Cause.** A stripe had one shard for every 32 sectors, so only a full one had 32.

**Fix.** A stripe has 32 shards, or one for each sector if it has fewer. The length of its table tells the two layouts apart, so older parity still mends, and is written again when it is next checked, in archives too.

**Tests.** `a_short_stripe_survives_32_bad_sectors_too` and `thin_parity_is_intact_and_mends_but_is_due_to_be_written_again`. `the_code_is_pinned` pins both layouts.

**Cost.** Up to 120 KiB more for each file. The last release does not understand a short stripe of the new layout: after a rollback its `verify` calls that parity damaged until its scrub has written it again. That was bug [C311](C311-parity-after-a-rollback.md), whose fix changed the layout.
