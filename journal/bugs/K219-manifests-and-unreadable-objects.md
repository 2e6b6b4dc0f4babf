# K219. A rotten manifest, or one bad sector in the archive, cost a node a whole pruned segment

**Found** by a reader of the journal, which had left both open. The tests below reproduced them.

**Cause.** A manifest had no second copy, and the archive's objects are checked against it. Parity was tried only for wrong bytes, and a real disk reports rot as `EIO`.

**Fix.** An object's name holds the digest of its manifest, so the node makes the manifest again from the archive, and checks it by that name. A read that is refused is halved down to single sectors, and the parity supplies those. The object is then uploaded again. What cannot be mended stays a refusal, and is never a loss. So does an object of several sectors that gives none of them.

The same note said that a claim to hold history cannot be withdrawn. It can: see `a_claim_to_hold_the_history_does_not_outlive_the_disk_that_held_it`.

The open segment had no parity, since that seemed to need a second write before every vote. It does not: [the scrub's thread follows the writer](../2080-seams-and-open-parity.md), about a second behind.

**Tests.** The store's `archive_rot` tests, `a_sector_that_rots_in_the_open_segment_of_the_only_holder_is_mended` and `an_open_segment_of_several_stripes_is_mended_in_each_though_it_rotted_while_it_grew`.

**Cost.** About 70 small requests for each read of an object that is refused altogether. While entries arrive, the scrub's thread codes up to 4 MiB, writes up to 300 KiB and syncs two files each second.
