# K222. An old answer of the cosigner can be replayed (open)

**Found by** a review of the cosigner (journal 1085), and now reproduced on the safety rules. A second copy opens a session, and the first still passes its check when it is given an earlier answer. The stale read that may follow was not run.

**Cause.** An answer names its request by hash, and every `Read` has the same hash.

**Test.** `an_old_answer_does_not_tell_a_resumed_node_that_its_record_is_the_latest`, which is expected to fail.

**Design, not built.** Add a read that carries the hash of the challenges that wait for it. A counter or a seeded nonce would not do, since a snapshot repeats those. A released cosigner does not know such a request, so the link must first tell its version.
