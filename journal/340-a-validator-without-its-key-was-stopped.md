# 340. T8: retired keys stopped a seated validator that had lost its voting key

**How it showed.** A validator lost `keys/`, and sat by a checkpoint that it had not signed. One rival to that checkpoint halted it, so it never answered the roll call that would have given it a new key.

**Cause.** [140](140-retired-keys-stop-newcomers.md) spared a node that held a seat's voting key, and not one that held the seat.

**Fix.** The committee's seat for its node key decides. It serves no reads, as any validator in doubt.

**Test.** `a_rival_does_not_stop_a_seated_validator_that_has_lost_its_keys`.

**Cost.** None.
