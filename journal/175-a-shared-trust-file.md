# 175. G13: a running client undid a renewal or a conflict, and `--digest` was ignored

**How it showed.** A Python or Java service that heard a rival wrote it over what `trust renew` had saved. The command ignored `--digest` if `--trust-file` existed.

**Cause.** The SDKs replaced the file without reading it, and the command compared without a lock. It preferred any file to a digest.

**Fix.** Every writer merges under a POSIX record lock, the one kind that all three languages have. What the file overrules is left out, and a Python or Java client takes on the renewal or the
conflict that it finds there. The command holds `--digest` against the file, and refuses if they disagree.

**Test.** `test_shared_trust.py`, `SharedTrustTest`, `merging_undoes_neither_a_renewal_nor_a_conflict` and `a_digest_on_the_command_line_overrules_a_trust_file_that_has_followed_a_rival`.

**Cost.** A `.lock` file beside the trust file. A running client looks at the file only when it has something to save.
