# 830. U24: a successor vouched for segments that had already rotted in its own archive

Two parts of [U24](647-rot-that-nobody-has-met.md), which stays open for later rot.

**How it showed.** An object of a pruned segment rotted, or both copies of one that was not pruned. A member left, and the node reported that it had read its history again and had no gap.
And where a good copy was in the page cache, the scrub found no rot, and a segment was pruned although its only other copy was rotten.

**Cause.** [The reading before a claim](667-rot-from-before-a-departure.md) passed over every segment that had been uploaded. Only that reading [dropped files from the cache](752-rot-beneath-the-page-cache.md), and only those in `data/`.

**Fix.** It reads each segment from the disk if it is there, and otherwise holds both its objects against the manifest. The scrub drops each file from the cache first, and so does every reading back of an archive in a folder.

The reading is now far longer, so it must neither hold anything up nor fail to end:

- Only the scrub's thread reads the archive. The background lane takes a step only if no other is under way, and stops at a pruned segment.
- It waits for an archive that is down, and goes on from the same byte. After ten failures in a row the node counts its history as unreadable, so it is not whole and withdraws its claim. It gives nothing up.
- Pruning or a repair costs it at most the segment that it is in.
- The background lane saves its place in `data/reread`, but only once all the damage that it has met is durably repaired. A restart goes on from there, after the checkpoints. The file is deleted at the end,
  is in no backup, and is ignored if it is of a later departure than the ledger knows, as after a disaster recovery.

**Tests.** In `storage/tests/store/reread.rs`: `a_pass_finds_rot_in_any_object_of_a_pruned_segment_even_beneath_the_page_cache`, `a_pass_finds_a_segment_that_has_rotted_both_on_the_disk_and_in_the_archive`, `the_scrub_finds_rot_beneath_the_page_cache`,
`the_scrub_finds_rot_beneath_the_cached_pages_of_an_archive` and `no_segment_is_pruned_on_the_strength_of_cached_pages`. Five more hold it to the four points above.
The test of 667 demanded that a pass end without the archive. It now demands only that the background lane never touch the archive.

**Cost.** By arithmetic, and not measured. A release takes at least three and a half hours for each terabyte that a member holds, with an archive as without one: 26 days for a year at the full rate of transfers.
The archive is read 1 MiB at a time, so one that takes 30 ms for a request makes that over three times as long. Each member pays to fetch all of it, at each close at which somebody leaves.
Public archives with `forget_pruned` bound both. No close, seat or payment waits.

The scrub rests while the reading runs. A member whose archive has a bad sector releases nobody until its operator moves that object aside. A short log is read from the disk at each pass of the scrub. `data/` has one more file, which earlier versions ignore.
