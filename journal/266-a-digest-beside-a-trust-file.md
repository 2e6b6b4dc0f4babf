# 266. T7: a digest in a profile is not held against the trust file (open)

**How it shows.** A client's trust file has followed a rival history. Its operator puts the true checkpoint's digest in the profile, or gives it to the Python or Java
client in code, and leaves the file in place. The client starts from the file without a word, and believes the rival for as long as it hears only from the forgers.

**Cause.** Such a digest is read only while there is no trust file. Only `--digest` on the command line is held against one ([175](175-a-shared-trust-file.md)).

**What a fix needs.** The file drops a checkpoint once a later one is beyond doubt, so it cannot tell the digest that it began from, which is given at every start, from a new one.
Fetching the chain between them at every start would cost more with each epoch, and a client could not start while its endpoints are down. The file should record
the digests that it has been held against. That is a change to its layout in three languages, and has not been made.
Until then, `epochal trust renew DIGEST`, or moving the file aside, makes the digest count.

**Test.** Python's `test_a_digest_in_the_profile_is_held_against_the_trust_file` is expected to fail.
