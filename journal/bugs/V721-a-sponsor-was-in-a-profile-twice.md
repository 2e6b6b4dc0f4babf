# V721. `join` put one sponsor into a profile twice

**Found by** a tester of the clients' vouching, before any release had it.

**Cause.** `join` fills a profile from the directory, and knew a sponsor's listing only by its address. A sponsor that was reached at an internal name, and listed a public one, was added again.
That one node was then two of four endpoints, and so enough to vouch alone.

**Fix.** `join` leaves out each member that a sponsor has named as its owner. That claim only ever removes an endpoint. A sponsor that lies about it gains nothing new, since its invitation can already name further endpoints.

**Test.** `a_sponsor_that_lists_another_of_its_addresses_is_not_in_the_profile_twice` in `crates/cli/tests/processes/filled_profiles.rs`.
