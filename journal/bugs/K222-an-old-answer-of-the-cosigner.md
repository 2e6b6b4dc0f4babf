# K222. An old answer of the cosigner could be replayed

**Found by** a review of the cosigner (journal 1085).

**How it showed.** On the safety rules, a second copy opened a session, and the first still passed its check when it was given an earlier answer. The stale read that may follow was not run.

**Cause.** An answer names its request by hash, and every `Read` had the same hash.

**Fix.** A check now carries a running hash of all earlier checks, and of the challenges that wait for it with their senders. A counter or a seeded nonce alone would not do, since a snapshot repeats those.
The read that opens a session needs no nonce, since a compare-and-set follows it. Whoever replays a whole session to a snapshot still cannot answer a check for a later challenge.

**Tests.** `an_old_answer_does_not_tell_a_resumed_node_that_its_record_is_the_latest` and `two_copies_of_one_memory_ask_the_cosigner_differently_about_different_challenges`.

**Cost.** One hash for each challenge. The link is now `epochal-cosigner/2`, so a node and its cosigner must be upgraded together, as the runbook already says. A node says so if they were not.
