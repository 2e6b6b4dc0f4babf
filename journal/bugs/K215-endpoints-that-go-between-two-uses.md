# K215. A profile stops if most of its endpoints go between two uses

**Found by** a reader of the journal's caveats. Two of three banks moved between two uses, and reads stopped, although the third proved where they had gone.

**Cause.** The committee stands in only for endpoints whose departure enough of the client's own have vouched for.

**Why it is open.** The third endpoint could as well be a forger with retired keys, who has cut the other two off and has listed servers of its own. The client gets the same messages in both cases, so a rule that goes on in one returns forged receipts in the other. One of two endpoints being down is the same case ([N3](../360-enough-endpoints-must-vouch.md)). The error says to put the present endpoints in the profile.

**Test.** `a_profile_outlives_two_of_its_three_endpoints_that_move_between_two_uses` is expected to fail.

**Cost.** Nothing has changed.
