# 703. T1: two more attempts, which both failed

[260](260-a-rival-that-comes-first.md) left two parts of T1 with a fix to try. Each now has a test in `rival_checkpoints/` that is expected to fail, and each fix was built and run against it.

**Keys within three seconds of the close.** The test is `a_validator_is_not_led_away_by_forgers_who_have_the_keys_as_soon_as_they_retire`.
The attempt began a hearing whenever a validator had executed a close, so that a quorum had to vouch before it committed and signed that.
The other scenarios of starts and hearings passed, but this one failed as before, with two entries at position 2. The forgers' first transfer commits long before their close, and they need not close at all.
Only a hearing before every commit would stop that, at a round trip each, and it would still end after three seconds.

**The node keys of a third.** The test is `a_validator_is_not_led_away_by_forgers_with_the_node_keys_of_a_third`. The attempt made a validator that has just started hear every checkpoint out for three seconds, whoever had named it.

- The test still failed. The stranger's checkpoint puts the validator in doubt, and in doubt it follows what a third has named. Without that rule any stranger with retired keys could keep it out until it had a digest, with all of its committee there.
- `a_minority_cannot_keep_a_hearing_from_ending` failed, since a return after a close took longer than its 2.5 s. In that scenario too, two of the three other seats name one checkpoint, and the third says next to nothing.
- Those forgers could carry the old epoch on instead, so a second attempt also heard the epoch out for three seconds after every start.
  `a_needed_validator_that_restarts_again_and_again_does_not_begin_its_wait_anew` then failed as well: restarts two seconds apart stalled a bare quorum for 27 s, against a limit of 10.

Asking for a quorum with the validator's own stake, in place of a third, would take more node keys in a large committee. In one of four equal seats it asks for the same two, so it would not pass the test. [815](815-a-third-against-a-third.md) has since built it.
