# 493. W23: a seed stopped an evicted validator on which it had counted

A fault of the simulator, and not of a node.

**How it showed.** Seed 1798917530507054 of the family `settlement` waited in vain for its last transfer.

**Cause.** A run ends by rolling back a validator that the other voters can spare. One of those was then evicted, and the last step stops whoever has been. So 23% of the stake was rolled back and 18% was down.
A validator that knows that it was rolled back [counts against the third](341-a-third-is-rolled-back-at-once.md), so no progress was promised.

**Fix.** That step leaves an evicted voter running if the others on which it counted are no quorum without it. The same validators are rolled back, and the limits and demands are unchanged.

**Test.** That seed passes.
