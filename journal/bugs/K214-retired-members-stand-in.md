# K214. Retired members can stand in for endpoints that have departed

**Found by** a reader of the journal's caveats. Once a client's endpoints had departed, two members with half of the stake and retired keys could vouch for a closed epoch. A member could also make any address depart, by listing it and unlisting it.

**Cause.** A client that outlives its endpoints must believe somebody else, and the directory does not prove whose an address is.

**Fix.** A node names its member with its checkpoints, and the client saves that in `NAME.owners-E`. An endpoint that has named another owner does not depart. To stand in now takes two thirds of the stake, or half of it with two thirds of the seats. [2100](../2100-who-may-vouch.md) has the options.

**What stays open.** So many members can still do it, if they run their listed servers and the client reaches no honest node. The client sees the same if they are honest and the rest are down, so a higher bar would let one bank of four stop it. An endpoint that the client has never heard, or that runs an earlier release, has named no owner, and any member can still make it depart.

**Test.** `an_endpoint_departs_only_if_the_member_that_it_named_unlists_it` and the two that lost their marks, in `crates/client/tests/sdk/committee.rs`, and two scenarios of `sdk/faults/test_vouching.py`. `most_of_a_retired_committee_does_not_vouch_for_endpoints_that_moved` is expected to fail. The test that half of the committee may vouch now asks for three of four. In `listed_endpoints`, the bank that moves now comes up at its new address, since with that one down and another lying only half were left.

**Cost.** A client whose endpoints have departed stops if it cannot reach so many at the addresses that it last saved. Half was enough before. It writes one small file when an endpoint first answers.

**Widened on purpose.** Since [2550](../2550-a-quorum-vouches.md), a quorum also vouches for endpoints that are only down. So over two thirds of a committee that has just retired, with their keys, their listed servers and one of the client's endpoints, can deceive a client that hears no honest node within 3 s.
They can begin only until their epoch is overdue. `a_quorum_that_has_just_retired_does_not_vouch_with_one_of_the_profile` is expected to fail, and the tests beside it show that each weaker attack does not work.
