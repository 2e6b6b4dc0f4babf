# The Python tests that went with its own transport

When Python moved onto the Rust client ([2820](2820-python-on-the-rust-client.md)), its tests of behaviour stayed. Their fake validators spoke JSON, which the
Rust client does not. So `tests/stand_ins.py` now serves gRPC, and hands each call to the same JSON behaviours. Every test that lies to the client therefore runs
against the Rust client, and for feeds, statements, lists of accounts and records these are its only such tests.

A test went only if it reached into a part that is gone. Paths are under `crates/client`, unless they say otherwise.

| Python's test | The Rust test that is as strict |
|---|---|
| `test_declines`: three listed members of ten | `tests/sdk/committee.rs`, under the same name |
| `test_declines`: junk does not hide that too few vouch | `transport/diagnosis.rs`: `a_later_refusal_does_not_hide_that_too_few_vouch` |
| `test_discovery`, all three | `trust/discovery.rs`: `every_checkpoint_is_found_and_the_newest_early`, `the_checkpoints_after_those_that_are_missing_are_found` |
| `test_flow`: a backlog leaves in order | `policy/tests`: `a_backlog_spills_over_to_a_few_validators_in_order_…` |
| `test_flow`: a stall sets off no storm | `tests/sdk/failover.rs`: `a_stall_of_the_whole_network_sets_off_scouts_and_no_storm` |
| `test_flow`: a backlog leaves a censor | `tests/sdk/backlogs.rs`: `a_deep_backlog_clears_when_its_home_grants_without_end_and_censors_it`, and `failover.rs`: `a_backlog_leaves_a_frozen_validator_which_gets_no_more_than_its_credit` |
| `test_flow`: a call leaves once callers gave up | `tests/sdk/overload.rs`: `calls_that_are_given_up_make_way_for_those_behind_them` |
| `test_paging`, all four | `tests/sdk/following.rs`, under the same names |
| `test_settlement`: a close retires the slow page's proof | `following.rs`: `a_close_that_retires_the_proof_of_a_slow_page_does_not_let_one_entry_overtake_it` |
| `test_settlement`: the folder is synced first | `tests/sdk/outbox.rs`, under the same name |
| `test_record_lock` | `record_lock.rs`, under the same name |
| `test_files`: labels, audiences, a credential as an editor saved it | `transport/access.rs`, under the same names and on the same cases |
| `test_tls`: a plain token goes to one endpoint, and the token of the documents | `transport/access.rs`: `a_plain_token_goes_to_the_first_endpoint_and_a_damaged_key_nowhere`, and the protocol's `access.rs` |
| `test_renewals`: a record is read as in the other SDKs | `trust/fence.rs`, under the same name |
| `test_vectors`: the steps with balances, windows and lists | `crates/ledger/tests/vectors`: `trust_gives_every_verdict_that_the_scenarios_expect`, and the Go verifier |

These went with no successor, since what they guarded no longer exists.

| Python's test | What is gone |
|---|---|
| `test_batches`: a proxy that passes only JSON | The JSON transport. The changelog has the upgrade step |
| `test_flow`: calls that waited in an outage leave in batches | Batches with a place each. A stream's message takes all that waits |
| `test_hostile_http`: one cookie does not stop a client | The jar of cookies |
| `test_client`: a cancelled exchange prints nothing | The shield round `httpx`. `test_native` has cancellation |
| `test_renewals`: every call has the fence's decorator | The decorator. The test of a misled client now makes all 20 calls, where it made six |

These changed.

| Test | Change |
|---|---|
| Eight tests' patterns | The Rust client's words, such as "certified root" for "state root" |
| `test_renewals`: a misled client changes no file | It leaves out the file of owners, which a poll writes. It holds what endpoints say of themselves, and neither trust nor a position |
| `test_renewals`: an answer of retired keys is withheld | A pipe in place of the position's lock holds the answer, where a patched method did |
| `test_client`: a deadline gives unknown | `seen` is 11, where it was 0. The head above the forged receipt is a true one, and Rust notes the first head of each epoch |
| `test_forks` | It forks while a real write waits on each of three locks, where it took Python's locks by hand |
| `test_settlement`: full pages that come just in time | 6,000 lines in true pages of 100, where it patched a page's length to 1 |
| `test_settlement`'s stored requests | It writes the outbox's files, where it called `Outbox.sign` |
| `test_committee`: a doctored directory | The three lies come from a validator, and an honest page is the control |
| `test_batches`' lies | A proxy edits the true responses, where a patched method did |
| `test_client`: a page with many certificates | 3,000 receipts with a true clock, where it patched the check to be slow |
| `test_silent_endpoints`: the one live endpoint of four | Twenty real clients, where it drove the retry loop |
| `test_hostile_http` | Its server answers gRPC's preface in HTTP/1 |
| `test_unsaved_trust` | It no longer puts the polls off, so the close may come by a poll. `test_native` has a close that comes with a receipt |
| `test_files`: UTF-16 | A profile or a token with a byte order mark is now read, as by the command |
| `test_vectors`: no byte of a balance can be changed | Moved to `crates/ledger/tests/vectors` |
| `test_vectors`: a trailer of a wrong length | 28 bytes, where 32 become a request with many tags in protocol version 4 |
| `test_tls`: an issuing authority | The node's certificate has `CA:FALSE`, since the Rust client refuses any other. A real client must send gRPC's preface, where the test used the SDK's context |
| `test_keys` | It loads the module with `python-pkcs11` before it opens a key |
