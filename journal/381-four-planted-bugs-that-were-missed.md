# 381. Four planted bugs that their tests no longer caught

None of the four rules had become redundant. Later changes had blunted the tests, and no code of the replica changed.

| Planted bug | Why it was missed | What catches it now |
|---|---|---|
| `recovered_leaders_stay_skipped` | A founder becomes whole as it becomes able to lead, and that news carries the other | `regressions::leaders_that_can_vote_before_they_are_whole_are_not_skipped`, after a restart |
| `a_claim_to_be_ahead_is_dropped_between_requests` | The kept strategy of the search no longer fails with it. Why was not traced | `regressions::a_claim_to_be_ahead_that_comes_just_after_a_false_one_is_followed_up` |
| `a_leader_is_flooded_after_failed_views` | The test measured the first message with requests, which had become a short overdue list | The same test, which again counts only what is forwarded |
| `a_shared_hiccup_excuses_any_turn` | Making the censor restarts it, and it now sits out two views, of which one was the turn in question | The same test, which lets those pass first and asserts that the censor uses its turn |

The test of four censors in a row now asserts that too, of the first.

A fifth, `leaders_propose_payloads_for_which_voters_have_no_room`, was then missed too. Under [the limit of two blocks](205-the-blocks-of-failed-views.md#their-headers), ten turns no longer fill the victim.
`puppet::a_quorum_commits_although_it_needs_a_validator_that_has_no_room_for_a_payload` takes 26.
