# 369. V16: an audit under a recent pin took quadratic time

**How it showed.** Reading 140 old checkpoints, two to a page, took over 2,000 calls. Each walk also had to fit in one timeout, so on an old network no audit or export could begin.

**Cause.** For each page, the Rust SDK followed the digests all the way to the pinned checkpoint. The other SDKs do not fetch old checkpoints.

**Fix.** It keeps the digests that it has followed, and a walk ends at the first that it knows. It goes back 128 epochs at a time, each within a timeout of its own.

**Test.** `old_checkpoints_are_followed_to_the_pinned_one_only_once`. It counts calls, and does not show the timeout.

**Cost.** Under 100 bytes of memory for each old epoch that was asked for.
