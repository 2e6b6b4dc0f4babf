# 151. J4: after an outage of the trusting period, a live quorum could not resume

Also found as A7.

**How it showed.** A validator that the quorum needed was one checkpoint behind, and refused it as expired. `trust renew` refused the newest digest that existed.

**Cause.** Expiry was checked first, even for a close that the node had executed, and a digest's period ran from its checkpoint's time.

**Fix.** A node notes in its trust file that it executed a close while its trust held, and takes that checkpoint whenever it is certified. `trust renew` and `join` take an expired
digest if no endpoint has a later checkpoint, and its period runs from then. A digest in a profile, in `--digest` or in code expires as before, since it is given at every start.

**Test.** `a_long_outage_that_begins_in_a_handover_ends`, `expiry_spares_only_a_close_that_was_executed_before_it` and `an_expired_digest_renews_trust_only_if_there_is_no_later_checkpoint`.

**Cost.** A node with no seat writes its trust file once more in each epoch. An operator who renews with an old digest, and asks only forgers, is misled.
