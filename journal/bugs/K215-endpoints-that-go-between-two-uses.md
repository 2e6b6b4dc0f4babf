# K215. A profile stops if most of its endpoints go between two uses

**Found by** a reader of the journal's caveats. Two of three banks moved between two uses, and reads stopped, although the third proved where they had gone.

**Cause.** The committee stands in only for endpoints whose departure enough of the client's own have vouched for.

**Why it is open.** The third endpoint could as well be a forger with retired keys, who has cut the other two off and has listed servers of its own. The client gets the same messages in both cases, so a rule that goes on in one returns forged receipts in the other. One of two endpoints being down is the same case ([N3](../360-enough-endpoints-must-vouch.md)). The error says to put the present endpoints in the profile.

**An attempt that failed.** The committee was let stand in for any endpoint that is silent. The marked test still failed, since only half of the stake is left at the addresses that the client knows. And `a_first_endpoint_that_lists_itself_as_every_member_is_not_believed` then failed too. `vouching/SilenceDeparts` in `spec/` shows how that rule lets forgers in.

**Test.** `one_of_three_endpoints_is_not_believed_that_the_other_two_have_moved` gives the client the same story from forgers, and passes. `a_profile_outlives_two_of_its_three_endpoints_that_move_between_two_uses` is expected to fail.

**Cost.** [K214](K214-retired-members-stand-in.md) has widened it for a client whose endpoints have already departed: two of four banks that move between two uses now stop it. A client in constant use polls every 5 s, and Python was stopped by four banks that changed their certificates within seconds of one another. With 8 s between them it followed all four.

**Narrowed.** The same cause stopped every client when most validators, by number, were down. One endpoint and a quorum are now enough ([2550](../2550-a-quorum-vouches.md)), which `quorum.rs`, `sdk/faults/test_vouching.py` and the simulator's `vouching` test.
What stays open is a client that knows no quorum: it is new, it has slept past its epoch, or over a third of the stake has moved since it last looked. It must also reach one of its own endpoints.
