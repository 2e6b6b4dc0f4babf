# U403. After `join` with a plain token, `whole` was the sponsor's answer

**Found by** a tester of the operator's tools.

**How it showed.** The new node was not even running, and a wait with its home's profile exited 0.

**Cause.** A plain token is good at the sponsor alone, so that profile names no other endpoint.

**Fix.** A wait with the profile of a home fails if another node answers, unless `--endpoint` names that one. This also covers profiles that were written earlier or edited.

**Test.** `a_wait_with_a_homes_profile_does_not_end_on_another_nodes_word`.

**Cost.** None.
