# S505. A key beyond the quota got an outcome that was not final

**Found by** a developer who followed a tester's lead.

**How it showed.** Only in the ledger's own test, since it takes over four million keys. The request was refused, and its tag stayed unused. A caller is told to use a new key after a refusal or a void, so another folder could pay the old one too once the quota had risen.

**Cause.** The ledger gave an entry to a request whose key it could not keep.

**Fix.** Such a request is skipped, so its caller hears that the outcome is unknown, and why. A repeat and a question still get their entries.

**Test.** `beyond_the_quota_only_a_request_that_needs_no_new_slot_gets_an_entry`. It replaces the test that expected the refusal.

**Cost.** A request with no tag costs two more comparisons. One with a tag costs a look-up of its member's count wherever it is judged, and its accounts are not read ahead with those of earlier requests. A skipped request keeps its sequence in the outbox until the quota rises, or another folder voids it.
