# K216. A restore from before the last roll call halts a bare quorum (open)

**Found by** a review of the cosigner (journal 1085), and now reproduced. With one of four dead, nothing commits for the minute that the test waits. A backup from the same epoch does no harm.

**Cause.** Each roll call makes a new key, and the backup lacks the node's half of it. A rekeying close would mend that, but needs a quorum.

**Test.** `a_bare_quorum_commits_after_a_restore_from_before_the_last_roll_call`, which is expected to fail.

**Design, not built.** The node seals its half under a key derived from the pairing's secret, and the cosigner stores that beside its own half and erases both together. A restored node fetches it when its session opens.
The cosigner's record already covers all that the key has signed. A cosigner alone cannot unseal it, and a retired key is gone from both. To derive halves from one lasting seed is simpler, but then nothing of the node's is ever erased.

The price is that an old home and the present cosigner's disk together give a whole key, as does an old home that can reach the cosigner. So a stolen backup would call for a new pairing, however old it is.
It needs a new request and a new version of the cosigner's files. It does not help if the restored node alone held a new checkpoint.
