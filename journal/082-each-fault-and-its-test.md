# 082. Each fault that the attacks found, and its test

**Problem.** Attacks on ce2520c found the faults below, and journal [048](048-uncommitted-chains.md) to [057](057-which-verifier-decides.md) tell how each was fixed.
Every fix came with a test. But many of those tests are of parts that the fix itself introduced, and so could never run on the old code. For others,
nothing records that they were seen to fail. A test that has never failed may be unable to.

**Options.**

| | |
|---|---|
| Port each test back to ce2520c | Not done. Formats and types have changed, so it would be another test, and it would say nothing of today's code |
| Undo each fix by hand, once | It shows the test's worth on one day. Two tests turned out to have lost theirs since they were written |
| **Put each fault back as a planted bug** | `plant` repeats the proof whenever it runs ([journal 083](083-planted-bugs-every-day.md)) |

A planted bug restores the fault's behaviour, and not its code. Where the old code counted node keys, for example, most of these bugs make the
queue first come, first served, which gives a member with nine keys the same advantage. Each test below failed with its bug planted, and passed
without it. Figures are what it reported with the bug.

## Halts

| Fault | Test | Planted bug |
|---|---|---|
| Certified blocks were evicted, so a long chain that commits nothing could never be fetched | `a_certified_chain_of_any_length_is_fetched_when_the_quorum_needs_it` | `certified_blocks_are_evicted` |
| Such a chain could have any weight | `no_leader_gets_more_than_a_window_certified_without_a_commit` | `a_chain_that_commits_nothing_may_have_any_weight` |
| An answer to the roll call that only a slow validator had heard kept the epoch from closing | `many_answers_that_one_validator_has_heard_do_not_hold_up_the_close` | `awaited_answers_are_not_forwarded`: no close in 120 s |
| A leader could make everyone relay whole blocks | `a_leader_cannot_make_a_relay_send_more_than_the_limit_for_a_block` | `stripes_may_have_any_length`: 234 MB in one view |
| Clocks that were all an hour ahead stopped the network for the hour | `the_network_goes_on_once_clocks_that_were_all_an_hour_ahead_are_corrected` | `every_vote_waits_for_the_clock` |
| Byzantine validators could force a change of version | `the_version_moves_no_further_than_the_governors_allow` | `the_governors_have_no_say_in_the_version` |
| One large commit restarted every state sync | `effects_too_many_for_one_answer_come_in_several` | `effects_beyond_one_answer_are_gone` |
| A page of the log that came late was thrown away | `a_restarted_validator_catches_up_even_if_every_page_of_the_log_comes_late` | `a_late_page_is_thrown_away` |
| A peer that was only behind counted as lacking the entries | `a_peer_that_is_behind_does_not_count_as_lacking_the_entries` | `a_peer_that_is_behind_lacks_the_entries` |
| Changes of address kept validators from reconnecting | `members_that_keep_moving_to_dead_names_delay_nobody_else` | `all_members_share_sixteen_name_look_ups`: no link in 30 s |

## Shares and quotas

| Fault | Test | Planted bug |
|---|---|---|
| Shares were counted for each node key | `one_members_observers_take_only_its_share_of_each_state_server` | `shares_are_counted_for_each_node_key` |
| Observers crowded out the fetching of blocks | `a_block_is_not_served_behind_every_key_of_every_byzantine_member` | `blocks_are_served_in_order_of_asking` |
| They crowded out state sync | `one_members_observers_take_only_its_share_of_each_state_server` | `state_is_served_in_order_of_asking`: 4.9 s against 0.1 |
| They crowded out reads of history | `members_get_equal_bytes_however_many_keys_they_have_and_whatever_their_reads_cost` | `history_is_served_in_order_of_asking`: 290 pages against 2,608 |
| A read of history cost its asker the same whatever its size | `members_get_equal_bytes_however_many_keys_they_have_and_whatever_their_reads_cost` | `a_read_of_history_costs_the_same_whatever_its_size` |
| Or however long it took | `a_small_read_that_takes_long_is_charged_for_its_time` | `a_slow_read_of_history_is_free` |
| One page could read any number of blocks | `a_page_of_costly_entries_is_cut_short_and_paging_reads_the_log_only_once` | `a_page_may_read_any_number_of_bytes` |
| One observer could fill the memory for early messages | `an_observer_that_fills_the_memory_first_does_not_keep_out_the_leaders_block` | `the_first_early_messages_take_all_the_memory` |
| A leader's turns were counted in requests, not bytes | `one_member_of_150_gains_nothing_by_sending_the_largest_requests` | `a_leader_counts_turns_in_requests`: one of 150 took 69% |
| Four peers could fill a leader's whole queue | `four_members_that_fill_the_memory_first_leave_room_for_a_fifth` | `the_first_batches_take_all_of_a_leaders_memory` |
| Requests of senders that do not exist went into blocks | `requests_of_a_sender_that_does_not_exist_are_kept_out_of_blocks` | `skipped_requests_fill_blocks` |
| Execution read the accounts of requests that it skipped | `the_accounts_of_a_request_that_is_skipped_are_not_read` | `the_accounts_of_skipped_requests_are_read` |
| Many small seats could inflate the round trip | `many_small_seats_cannot_inflate_the_round_trip` | `the_round_trip_counts_seats` |
| They were most of the relays | `many_small_seats_with_under_a_third_of_the_stake_are_not_most_of_the_relays` | `relays_are_drawn_by_seat`: 80% |
| A block of no use was verified each time that it was sent | `a_block_that_is_of_no_use_is_not_verified` | `a_useless_block_is_verified_each_time` |
| So was a timeout of no use | `a_timeout_that_is_of_no_use_is_not_verified` | `a_useless_timeout_is_verified_each_time` |
| A member could grow the state without limit | `the_default_quota_bounds_a_member_that_bloats_the_state_and_leaves_room_for_two_thousand_clients` | `a_member_may_grow_the_state_without_limit` |
| The heap ran on into the accounts | `the_heap_never_gives_out_an_accounts_record` | `the_heap_runs_on_into_the_accounts` |
| One credential could take every connection | `neither_a_greedy_credential_nor_strangers_take_the_connections_of_another` | `one_credential_may_take_every_connection` |
| It could fill a node's memory with unfinished calls | `unfinished_calls_are_bounded_for_each_credential` | `unfinished_calls_are_not_charged` |

## Takeover

| Fault | Test | Planted bug |
|---|---|---|
| A rich member could seat itself with a quorum | `a_rich_member_cannot_seat_itself_with_a_quorum` | `stake_has_no_ceiling` |
| So could one that the governors had removed | `an_approval_from_before_a_removal_does_not_count_toward_readmission` | `a_removed_member_keeps_its_ceiling` |
| An unanswered rise held back no leave | `a_leave_waits_once_for_an_absent_members_rise` | `leavers_do_not_wait_for_rises` |
| Absentees could put off a leave for ever | `an_overdue_leave_goes_before_a_recent_one` | `leavers_wait_for_ever` |
| False evidence against itself made a validator immune | `false_evidence_against_itself_does_not_make_a_validator_immune` | `false_evidence_uses_up_the_accusation` |

## Wrong answers and lost data

| Fault | Test | Planted bug |
|---|---|---|
| A connection counted as stake that votes | `a_validator_that_returns_without_its_key_never_reads_as_voting` | `a_connection_counts_as_a_vote` |
| `status` reported another node as one's own | `status_never_answers_for_another_node` | `status_fails_over_to_another_node` |
| A lost quorum and its return were not logged | `a_validator_without_its_key_is_no_margin_and_a_lost_quorum_is_logged_with_names` | `a_lost_quorum_is_not_logged` |
| Nor was a rival history | `a_shorter_rival_is_rejected_by_those_with_a_later_checkpoint` | `a_rival_history_is_not_logged` |
| `receipt verify` accepted a file whose readable part was altered | `a_receipt_whose_readable_part_was_altered_is_not_verified` | `the_readable_part_of_a_receipt_is_trusted` |
| So did `submit` | `a_request_whose_readable_part_was_altered_is_not_sent` | `the_readable_part_of_a_request_is_trusted` |
| A batch that was partly paid read as refused | `the_ledger_certifies_why_it_refuses_a_transfer_and_moves_nothing` | `a_partly_paid_batch_reads_as_refused` |
| Statements reported epoch 0 | `answers_that_the_replica_has_no_part_in_report_its_epoch` | `a_statement_reports_epoch_zero` |
| A lagging node denied a receipt that the client held | `a_lagging_node_does_not_deny_a_receipt_that_the_client_holds` | `a_lagging_node_denies_a_receipt` |
| An old sequence hint passed an old receipt off as new | `an_old_sequence_hint_does_not_pass_an_old_receipt_off_as_new` | `signatures_are_not_hedged` |
| One node's refusal was reported as that of all | `one_validator_that_declines_while_the_others_are_stalled_leaves_the_outcome_unknown` | `one_validator_can_decline_for_all` |
| The command then deleted a request that could still settle | `a_request_that_a_node_declines_is_kept_since_it_may_settle` | `a_declined_request_is_deleted` |
| A node was given a checkpoint with spoiled signatures | `a_home_is_never_given_a_checkpoint_with_spoiled_signatures` | `a_checkpoint_is_kept_with_spoiled_signatures` |
| A node that restarted without a quorum served no receipt | `a_node_that_restarts_without_a_quorum_serves_only_what_cannot_change` | `nothing_is_served_without_a_quorum` |
| An object that the archive had lost never became a gap | `a_lost_object_becomes_a_gap_that_outlives_a_restart_and_is_filled_and_archived_again` | `a_lost_object_counts_as_out_of_reach` |
| Pruning did not look again | `an_object_that_was_lost_or_changed_since_its_upload_is_sent_again_before_it_is_pruned` | `pruning_does_not_look_again` |
| One bad read counted as a loss | `one_bad_read_of_a_sound_archive_costs_nothing` | `one_bad_read_is_a_loss` |
| The manifest was then deleted | `a_segment_that_was_given_up_is_taken_back_without_peers_once_the_archive_serves_it` | `a_lost_segments_manifest_is_deleted` |
| The SIMD verifier alone could call a block invalid | `a_verifier_that_wrongly_rejects_cannot_make_a_block_or_a_request_invalid` | `the_simd_verifier_has_the_last_word` |

`plant` does not reach the Python SDK. Its three faults were put back by hand, once, and each test failed:

| Fault | Test |
|---|---|
| A refusal was truthy | `test_an_outcome_is_true_only_if_nothing_was_refused` |
| An old sequence hint made the payroll example report "paid" | `test_an_old_sequence_hint_does_not_make_a_payroll_seem_paid` |
| One node's refusal was reported at the deadline | `test_one_validator_that_declines_while_the_others_are_down_leaves_the_outcome_unknown` |

## What this found

- **Two faults had no test.** Nothing checked that a useless block or timeout goes unverified. The new scripts send one with a false signature, and
  see that its sender is not banned. That is a proxy for the cost, which they do not measure.
- **The scenario that was written for the whispered answer passes with the fault put back.** Its slow validator now takes a turn as leader soon after the grace, and logs
  the answers itself. Its blocks are now lost, so that it truly never leads, and the scenario fails with the fault again.
- **The test of relaying passed without the rule on the length of shards**, because a limit at the relay was added later. The bug now breaks both.
- **The test of one large commit** failed with its bug at first, and passed with it after later changes to state sync and its tests. The table names one that never stopped failing.
  Since then it fails again, for no reason that was found. It now also asserts that the copy did not end before the commit.
- The guess beforehand was that the tests of fair shares were the weak ones, since none had been seen to fail. Every one of them failed at the first try.

The same attacks showed that leavers might wait for ever for the history to be held, that a pause restarted a state sync, and that there was no way to recover
from the loss of a third of the keys. Those called for designs of their own, and are not in these tables.
