# A second reading of the tests that were changed

Someone who had changed none of them read each test that was changed or deleted from 823c4aff to c4c61ac0, in `crates/{sim,ledger,node}/tests` and `testing/sim/variants`.

## Weaker, and restored as far as the design allows

The simulator used to fail any run in which an honest node's link was held up for its forwards or its overdue lists. Since links have streams, it fails only for votes. Seven scenarios in `budgets.rs` had relied on
that check and had no other for it. `a_clock_that_leaps_does_not_make_its_node_overdraw` passed although its node did overdraw.

The old check was put back for each stream in turn. With it on payloads and catching up, all seven pass, so they now assert that. With it on forwards, six of them fail. That is by design, since the receiver now slows a backlog
by leaving its stream unread, and no vote waits behind that. The test of the clock is renamed to say so. `load::a_node_with_a_backlog_keeps_within_its_allowance_through_an_outage` has its forwards held up too, and keeps only its limit on waiting.

## Changed with a reason

| Test | Change | Verdict |
|---|---|---|
| `repeats_of_a_header_…` | It bounds what the victim reads, and no longer what it sends | The old rule is gone. The new bound has 36 MiB of slack in place of 1 MiB, which is the design's, and the test checks that the flood reached it |
| `bounds::a_node_that_is_too_far_behind_…` | 520,000 entries in place of 510,000 | The same assertions. The workload changed, so it places the limit of 500,000 within 4% in place of 2%. A certificate that is a term old accounts for 12,500 |
| `old_roots` | A history ends once it has moved to version 2 | It compares fewer blocks, but only by those that no released node would execute. All 32 operations must still occur |
| `auth::a_connection_beyond_the_limit_is_closed` | Deleted | Idle connections now yield. Two tests in `rude.rs` check the limit, the refusal and the metric |
| `rude::an_address_that_abandons_…` | Replaced by a test that a new caller overtakes a flood | It was expected to fail. The new one checks order and not a limit on signing, and passes if one round of twenty does, so it shows only that overtaking happens |
| The planted `a_useless_collector_is_never_replaced` | A unit test catches it, in place of a scenario | Narrower. The scenario itself is unchanged |

## As strict, or stricter

- `held_links` keeps every step for the stream of payloads, and adds that other streams are read meanwhile. Its last step now reconnects first, which the step before shows to bring no credit.
- `a_crowd_at_starved_servers_…` has the same crowd, time and assertion, against the new budget.
- `collector_abuses`, `withholding` and `ordering` declare sites in place of asking for votes. The first two count the attacker's QCs, so they cannot pass idly.
- `main_job` has lower budgets. `slow_checks` runs four seeds. `seeds`, `returns` and `lost_history` assert more.
- Six tests are no longer expected to fail, with the same limits: three of K20, and those of K50, O31 and H49.
- `histories` gives half of its seeds to version 2, and has twice as many. `extremes` proves a freeze for each client in place of each member. The vectors only gain cases.
- The planted `every_vote_waits_for_the_clock` became `block_time_stands_still`, which takes out the rule that replaced it. Other entries moved with their code.
- `wire`, `solo`, `own_close`, `reads` and `short_terms` only follow new fields and messages.
