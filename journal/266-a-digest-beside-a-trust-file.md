# 266. T7: a digest in a profile was not held against the trust file

**How it showed.** A client's trust file had followed a rival history. Its operator put the true checkpoint's digest in the profile, or gave it to the Python or Java
client in code, and left the file in place. The client started from the file without a word, and believed the rival for as long as it heard only from the forgers.

**Cause.** Such a digest was read only while there was no trust file. Only `--digest` on the command line was held against one ([175](175-a-shared-trust-file.md)).
The file drops a checkpoint once a later one is beyond doubt, so it could not tell the digest that it began from, which is given at every start, from a new one.

**Fix.** The file lists the digests that it has started from, taken or replaced. A listed one changes nothing, so it renews nothing. A new one is pinned and listed if the
file holds its checkpoint, and is otherwise refused, with the advice to run `trust renew`. No node is asked. The command does this for `receipt verify --offline` too.
The Rust SDK has no call that takes both a digest and a file, so it gains `trust_file::load_with`.

**Test.** `a_digest_in_the_profile_is_held_against_the_trust_file` for the command, `a_digest_is_held_against_the_trust_file` for the Rust SDK, `test_shared_trust.py` and `SharedTrustTest`.

**Cost.** The file has a new layout, with 32 bytes for each digest. A true digest is refused too if the file does not hold its checkpoint, because that is later than
the file's latest or earlier than its pinned one. A digest that a renewal has replaced stays without effect, so going back to it takes another renewal.
