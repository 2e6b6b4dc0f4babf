# S321. Python's unchanged rerun was unknown if another process made the seal

Found by a tester of the clients.

**How it showed.** The rerun could not compare the sealed details.

**Cause.** The text's digest was in a table of the process that sealed it.

**Fix.** The seal itself holds the digest, outside its fields.

**Test.** In `sdk/faults`, `test_a_key_is_refused_for_another_reason_or_other_details`, since Python's driver now pickles each seal.

**Cost.** Whoever reads a pickled seal can confirm a guess of its text.
