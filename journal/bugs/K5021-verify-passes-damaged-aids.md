# K5021. `verify` passes damage to some files that a node can make again

**Open.** A reviewer of the known issues found it.

**How it shows.** `verify` exits 0 after every byte is flipped in a file of `*.hashes`, `seams-*` or `open-parity-*`. No entry or balance is wrong, but such a copy has lost some of its protection against later damage.

**Cause.** None of them leads to a certified head, so each must be worked out again and compared, and `verify` does not. It now does that for indexes and summaries of senders, and holds each object of an archive against the digest in its name ([3420](../3420-history-counts-only-if-it-leads-to-the-head.md)). The rest was not tried.

**Test.** `open_bugs::verify_finds_damage_to_the_seams_of_a_segment` is expected to fail.
