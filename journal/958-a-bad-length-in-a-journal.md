# 958. BUG: R42, a bad length in the index's journal made a debug build panic

[641](641-a-bad-bit-in-a-manifest.md) left it. No release was affected.

**How it showed.** One bit was flipped in either length of a value in a journal. The key-value store panicked as it was opened.

**Cause.** It has a debug assertion that the two are equal, which comes before the checksum.

**Fix.** That library is built without debug assertions in every profile, as it is in a release. So tests see what a release does with such damage.

**Test.** `no_bad_bit_in_the_head_of_a_journal_ends_the_node_or_leaves_a_wrong_store`.

**Cost.** Tests go without the library's other five debug checks.
