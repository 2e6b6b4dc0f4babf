# 1531. Switching the replica's mechanisms off

**Problem.** The aim was twelve mechanisms for pacing, timeouts and overload, and fifty durations. We guessed that many rules had outlived their reasons, and could go without any scenario noticing.

**The guess was mostly wrong, and both aims are missed.** Of 27 rules that were switched off, 17 made a scenario fail, and none was deleted. This entry lists 49 mechanisms, counted more finely than in [088](088-counting-the-mechanisms.md).
It leaves out bounds on memory, the waits of trust, lanes, the rules for vast committees and the SDK.

| Constants of type `Duration` in the replica | Before | After |
|---|---|---|
| With those of its tests | 132 | 129 |
| Without | 114 | 111 |
| Of those, not derived from another | 113 | 101 |

A duration was derived only where another is its reason, as a lull's rest must be shorter than a hearing. Equal values with different reasons stay apart.

**Method.** One scratch build had a switch for each rule, and counted how often the rule changed a result. Each was switched off alone, against the nearest scenarios and not the whole suite. Where none
failed, most were given a load that was made for their stated reason. A star marks a rule that was switched off here. The other rows name the test that catches the rule's planted bug, and were not run again.

## A scenario fails without it

| Mechanism | Reason | Scenario |
|---|---|---|
| The beat \* | More blocks in a long round cost pairings, and save little | `a_distant_committee_makes_fewer_blocks_and_waits_little_longer` |
| Pace by queueing \* | Long rounds call for fewer blocks | `terms_grow_where_processors_are_scarce` |
| Pace by starvation \* | Waits for a processor do too | `terms_grow_where_processors_are_scarce` |
| Syncs count as distance \* | A slow disk calls for more blocks in flight | `syncs_of_a_second_leave_the_full_rate` |
| Blocks shrink after failures \* | A block may be too large to check in time | `while_views_fail_each_leader_is_sent_only_what_its_small_blocks_could_use` |
| The view's budget | Attackers must not outrun a needed voter | `the_attackers_later_turns_do_not_outrun_a_validator_that_is_kept_short_of_blocks` |
| Confirming | A pairing buys a sooner commit | `a_leader_that_confirms_no_small_block_still_confirms_large_ones` |
| Building without a worker | All workers may be in slow checks | `a_block_that_waits_for_the_worker_does_not_fail_every_view` |
| Waking from a lull \* | A request should not wait behind an empty block | `the_first_payment_after_a_lull_takes_eight_hops_like_any_other` |
| Terms follow rounds | A change of leader costs a round | `terms_stay_whole_though_no_report_of_a_backlog_arrives` |
| Terms follow backlogs | It also throws checked requests away | `a_worthless_first_batch_does_not_make_each_leader_abandon_a_backlog` |
| A term waits for its first check | Otherwise no term might place anything | `a_backlog_is_cleared_though_no_report_of_it_arrives` |
| Overtime is taken off the next term | Censors may lead in a row | `four_censors_in_a_row_that_never_step_down_keep_nobody_waiting_two_seconds` |
| Pinging a quiet leader | A pong is due sooner than a QC | `a_frozen_leader_is_noticed_in_a_few_round_trips` |
| Excusing one's own delay | A slow voter must not blame the leader | `voters_whose_own_disks_turn_slow_bear_with_the_leader` |
| Patience with claims | The quorum may need a very slow seat | `disks_that_take_ten_seconds_only_slow_the_log` |
| Patience without a claim \* | Some slowness shows in none | `a_challenge_does_not_undo_the_growth_of_timeouts` |
| Sitting out | A slow leader holds everyone up | `a_machine_sits_out_its_turns_for_as_long_as_its_votes_come_late` |
| Credit | A refusal costs the node more than its client | `a_reader_that_outruns_the_replica_is_left_unread_and_never_refused` |
| The window to the leader \* | What is forwarded goes again to each leader | `four_validators_at_three_times_their_capacity_keep_their_rate_and_recover_in_five_seconds` |
| A standing queue narrows it \* | The room for a burst is then only waste | `a_standing_queue_narrows_the_window_and_so_a_starved_host_clears_it_sooner` |
| Steady forwarding | A leader decides whether it is suspected | `a_leader_that_keeps_changing_its_mind_does_not_have_a_backlog_sent_each_time` |
| Overdue lists | Forwarding can be defeated in every term | `a_transfer_is_placed_promptly_however_long_a_forgery_takes` |
| Reads give way | They would crowd transfers out | `reads_give_way_while_transfers_queue_and_all_are_answered_with_no_retry` |
| Budgets for peers \* | A flood would take the time of votes | `a_validator_reads_few_blocks_that_it_has_no_use_for` |
| The ban \* | Each false proof costs a check | `a_syncing_node_verifies_no_more_proofs_from_a_server_that_sent_a_false_one` |
| Shortfall \* | Liars can be all of a site's relays | `a_small_site_that_liars_have_taken_over_is_served_by_the_whole_committee` |
| The serving queue | One member has many keys | `a_block_is_not_served_behind_every_key_of_every_byzantine_member` |
| The serving budget \* | A starved node must vote first | `a_crowd_gives_way_where_processors_are_scarce` |
| Remembering silent servers | Each would cost a wait every time | `a_validator_that_fetches_blocks_seldom_asks_a_silent_voter_again` |
| Arrivals \* | A second copy only slows a full link | `a_replay_from_many_peers_over_a_narrow_link_is_not_sent_each_page_many_times` |
| A page's time to travel \* | It takes several round trips | `busy_and_distant_servers_are_not_asked_for_each_page_many_times` |
| State sync's growing wait | All honest servers may be slow | `a_state_sync_ends_although_every_answer_takes_forty_seconds` |
| Warming up \* | A cold cache makes a slow voter | `a_node_fills_its_cache_before_it_votes_unless_the_network_is_waiting_for_it` |
| A roll call waits for laggards \* | A newcomer answers only near the head | `a_lying_newcomer_holds_a_roll_call_for_a_minute_and_nothing_once_it_is_cancelled` |

Three of these scenarios are new, in `flow_control.rs`. Their rules passed every nearby scenario when switched off, and would have been deleted on that evidence:

| Rule | Measure | With | Without |
|---|---|---|---|
| The beat, one seed | Blocks a second; processor time for a transfer | 57; 132 µs | 106; 217 µs |
| A standing queue, five seeds | The median wait in a burst | 6.3 to 6.7 s | 7.5 to 8.1 s |
| A page's time to travel, five runs | Requests for pages, each second | 2.3 to 3.3 | 4.0 to 5.6 |

A first scenario for the standing queue used narrow links. One seed in four reversed its result, so it was dropped.

## No scenario that was tried fails without it

| Mechanism | Reason | Why it stays |
|---|---|---|
| Hedged pages \* | One silent server holds up every range | A unit test fails, and [1010](1010-serve-a-newcomer-faster.md) measured 4.0 s against 8.3 |
| Back-off for pages \* | Busy servers get ever more requests | 2.3 requests a second, against 3.1 |
| Changing a good server \* | One that dawdles would keep a backfill | A new unit test fails |
| Silence counts after a change of block \* | A silent voter would go on seeming the quickest | A new unit test fails |
| Fewer full blocks in long rounds \* | They would only queue | Real processes showed it ([024](024-pace-and-window.md)). Five simulated overloads moved by under 3%, so **measure it first** |
| A node's own lag \* | It sees its requests placed late | Real processes showed it ([103](103-staying-on-the-blocks.md)). Our loads failed to make a node lag |
| Three first pings \* | The first meets the rush of connections | The simulator showed no difference, and real processes were not tried |
| Requests expire in a stream \* | Copies from an outage would stand ahead of new ones | Only its argument ([1260](1260-streams-and-budgets.md)), and its unit test |
| Requests expire at a leader \* | They came for a term that did not begin | Only its argument, and its unit test |
| Turnover | A fixed budget caps a large committee | Real machines showed it ([1320](1320-what-holds-real-machines-back.md)) |
| Serving follows the log's rate | A newcomer must outrun the log | 5.4 s against 14.6, in 1010 |
| Headroom | Bulk transfers would fill the queues that votes pass | It was not switched off, nor were the two above |
| Back-off of views | Rounds may be longer than the timeout | Progress rests on it. It was not switched off |

## The next to delete: fetching withheld blocks from many peers at once

[182](182-kept-short-of-blocks.md) added it beside three other fixes, and did not measure it alone. It never acted in loads whose leaders withheld blocks or whose relays were silent. It does act in the seven scenarios
of `kept_behind.rs`, where the transfer takes so many seconds:

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| With | 18.2 | 4.2 | 4.2 | 9.5 | 21.7 | 5.2 | 16.6 |
| Without | 11.8 | 5.0 | 5.0 | 9.5 | 16.7 | 5.4 | 16.6 |

Our guess is that [serving out of turn](293-kept-behind-by-many-seats.md) took over its work. Blocks that are known only by their headers would without it come one in each round trip. That may be slower between distant sites, where
this attack was not run. It stays until the whole suite has passed without it: that run was stopped after a third, with no failure.
