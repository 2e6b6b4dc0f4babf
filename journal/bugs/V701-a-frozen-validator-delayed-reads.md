# V701. One frozen validator added 3 s to a gateway's reads

**Found by** a tester of the gateway.

**Cause.** Before a denial or an empty page, the SDKs asked every endpoint for its ledger head, and gave each 3 s.

**Fix.** They stop once enough have answered and the rest are a minority. [2551](../2551-no-read-waits-for-a-minority.md) has the options.

**Test.** `no_question_about_the_head_waits_for_a_frozen_minority` and `a_frozen_first_endpoint_delays_only_the_first_calls` in `crates/client/tests/sdk/quorum.rs`, and `test_no_call_of_a_gateway_waits_for_a_frozen_validator` in `sdk/faults`, where a search and a denial together took 6 s and must now take under 0.6.
Python and Java each test the end of a feed beside a silent endpoint.
