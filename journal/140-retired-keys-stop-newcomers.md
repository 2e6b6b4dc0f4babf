# 140. C3: retired keys stopped the sitting newcomers, and the runbook erased their keys

Also found as M1.

**How it showed.** Three founders left and kept their keys. One message with a rival to the last checkpoint halted each of the three newcomers.
`trust renew` then erased the keys with which they sat, so nothing could commit again.

**Cause.** A newcomer holds the checkpoint that seats it on signatures alone, and any conflict halted a node. Settling one erased the keys whatever the digest was.

**Fix.** One rule says what is beyond doubt (`spec/handover/src/trust.rs`): a digest, one's own signature in the closing committee, or a trusting period of holding it.
Pinning a close that the node executed would have been simpler, but a forger can have its close executed. So a seated validator that meets a rival to anything
else keeps the evidence in its trust file, votes on, and refuses reads until it is given a digest. Signing a later close does not end that, since it may sit in the false history.
A digest that agrees with the node touches neither keys nor data ([142](142-a-digest-was-ignored.md)).

**Test.** `the_keys_of_validators_that_have_left_do_not_stop_those_that_replaced_them`, which now also restarts one and closes another epoch;
`a_validator_in_conflict_votes_on_and_a_digest_costs_it_neither_its_key_nor_its_data`.

**Cost.** Retired keys can still make a validator refuse reads, until it first signs a close, and it then needs its operator. Receipts and votes go on.
A node writes and syncs its trust file once in each epoch, on the replica's thread.
