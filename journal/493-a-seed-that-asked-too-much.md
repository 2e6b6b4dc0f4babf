# 493. W23: a seed stopped an evicted validator on which it had counted

The stall is an instance of [T9](341-a-third-is-rolled-back-at-once.md), which is open. The seed's last step was not meant to cause it.

**How it showed.** Seed 1798917530507054 of the family `settlement` waited in vain for its last transfer.

**Cause.** A run ends by rolling back a validator that the other voters can spare. One of those was then evicted, and the last step stops whoever has been. So 23% of the stake was rolled back and 18% was down.
A validator that knows that it was rolled back [counts against the third](341-a-third-is-rolled-back-at-once.md). That limit was stated only with T9, and `so_does_a_bare_quorum_in_which_one_validator_was_rolled_back` now shows it.

**Fix.** That step leaves an evicted voter running if the others on which it counted are no quorum without it. The same validators are rolled back, and the limits and demands are unchanged.

**Test.** That seed passes.
