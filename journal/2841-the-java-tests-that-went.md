# The Java tests that went with its own transport

When Java moved onto the Rust client ([2840](2840-java-on-the-rust-client.md)), its tests of behaviour stayed, with their lying validators.
A test went only if it reached into a part that is gone. Paths are under `crates/client`, unless they say otherwise.

| Java's test | The Rust test that is as strict |
|---|---|
| `DeclinesTest` | `tests/sdk/committee.rs`: `three_listed_members_of_ten_cannot_decline_a_call` |
| `DiscoveryTest`, both | `trust/discovery.rs`, under the same names |
| `DispatcherTest`: the oldest go first, and validators that grant nothing are passed by | `policy/tests`: `a_backlog_spills_over_to_a_few_validators_in_order_…`, `a_backlog_spills_over_only_to_a_validator_that_has_credit_to_spare` |
| `DispatcherTest`: credit without end | `a_validator_that_grants_without_end_gets_only_the_cap` |
| `DispatcherTest`: the shortest of four queues | `a_large_backlog_joins_the_shortest_of_a_few_queues_however_much_home_grants` |
| `DispatcherTest`: a queue that moves, and one that drips | `a_long_queue_is_borne_with_while_it_moves_and_left_if_it_only_drips` |
| `DispatcherTest`: late submissions in an overload | `late_calls_are_not_resent_into_an_overload_but_a_censor_is_still_left` |
| `DispatcherTest`: a silent validator | `a_frozen_validator_is_left_within_a_second_and_what_it_had_goes_before_the_queue` |
| `DispatcherTest`: a censor is probed and left | `tests/sdk/failover.rs`: `a_validator_that_drops_requests_is_hedged_and_then_left` |
| `DispatcherTest`: nothing commits | `failover.rs`: `a_stall_of_the_whole_network_sets_off_scouts_and_no_storm` |
| `DispatcherTest`: who can decline a call, both | `committee.rs`: `a_member_of_the_profile_that_lists_a_second_address_cannot_decline_a_call_alone`, and `verifying.rs`: `one_refusal_is_not_reported_and_several_are_not_final` |
| `FenceTest` | `trust/fence.rs`, under the same name |
| `ReadersTest`, all five | `tests/sdk/following.rs`, under the same names |
| `RecordLocksTest` | `record_lock.rs`, under the same name |
| `LocalnetTest`: the folder is synced first. It watched the JVM's own syncs | `tests/sdk/outbox.rs`: `the_folder_is_synced_before_a_stored_request_is_given_out` |
| `FilesTest`: labels of certificates, and each endpoint's audience | `transport/access.rs`, under the same names and on the same cases |
| `TlsTest`: the token of the documents, and a plain one | The protocol's `access.rs`, and `transport/access.rs`: `a_plain_token_goes_to_the_first_endpoint_and_a_damaged_key_nowhere` |
| `SharedTrustTest`: whether a renewal changed a client's history | `tests/sdk/renewals.rs`: `every_call_of_a_misled_client_fails_however_far_it_has_followed_the_rival`, `a_client_that_is_only_behind_catches_up_and_fails_no_call` |
| `VectorsTest`: the steps with balances, windows and lists, and a balance's every byte | `crates/ledger/tests/vectors`, and the Go verifier |

These have no successor that is as strict.

| Java's test | Why |
|---|---|
| `OddNameTrustTest`, and `FilesTest`: a name with an underscore is reached | They guarded a way round the JDK, with a trust manager of its own. Rustls takes such names with its ordinary checks. `transport/connection.rs` has a test that such a name gets a channel. It does not connect. Python's `test_odd_names.py` does, through the same client |
| `VectorsTest`: no dependency has native code, and `KeysTest`: a program without the optional wrapper | The SDK has no dependency |

These changed.

| Test | Change |
|---|---|
| `Proxy`, and `DistantTest`'s validators | The Rust client reads even one balance in a batch, so lies about a lone balance would never have been told. `BalanceBatches` tells each of them inside the batch |
| `Proxy` | It asks for feeds and statements with a proof for each entry, which is the form that the tests forge. Python's `test_shared_proofs.py` forges the other |
| `TlsTest` | Its certificates have `CA:FALSE`, as the runbook's do. It signs the token for another endpoint itself, and first shows that one signed so is taken |
| `KeysTest` | The Rust client's words for a module that is missing. Its own way into the module now prints a banner |
| `RenewalTest`, `FarSequenceTest` | They write the renewal's file, and declare the proof that they forge, themselves |
