# 1120. A third reading of changed tests

A changed fault test must be as strict as the one that it replaced. Someone who wrote none of these changes compared each with its earlier form, after [1086](1086-the-tests-that-the-cosigner-replaced.md)
and [1101](1101-the-tests-that-went-with-three-mechanisms.md). **It was done by reading only.** Nothing was built or run, and the mends were made afterwards.

## Weaker

| Change | How | Mend |
|---|---|---|
| The checker's order of sessions (00837348) | The order is sound: a late signature excuses nothing, and all are judged again. But it calls `on_keys_replaced` after every signature of a cloned validator, where it did once, at the cloning. So a second key for one roll call passes even within one session, and the audit forgets which close was signed | Call it only when the session changes, and around a late signature |
| The attackers, since [1099](1099-a-header-ahead-of-every-carried-block.md) | `as_leader`, `hide_commit`, the simulator's `forge`, `qc_in` and `withhold_votes_and_blocks` know blocks and not headers. The true header of a carried block now goes ahead of their lie, and nodes that hold the payload vote on it. Only blocks in shards had that gap before | They drop, or look into, the header too |
| `a_snapshot_whose_clock_shows_its_age_denies_no_receipt_itself` (f637ef24) | Its successor adds a check of the role, but drops both faults: the partition and the dead cosigner. The node now gets the blocks, so it has little cause to deny the receipt | Keep both tests |
| `a_report_that_is_two_closes_ahead_stops_every_plan` | It accepts a refusal for a missing block, which the forger can supply. 69759741 mended just that in the test above it | The forger supplies it, and the refusal must be `Behind` |
| The lab's `the_committee_is_changed_while_…` (3cee8c36) | It still checks all that a pass used to mean, but ignores the exit status. And no test reaches the verdict "no promise broken, but" any more | Demand 1 if a join is unmet, and else 0. Add a run in which only a change of stake is unmet |
| The wait of 60 s in `second_voter_was_behind` (6d4c77a0) | It is right for `…is_still_starting`: four terms of 8 s do not fit in ten seconds, and the wait precedes the restore and every check. But it also loosens `…restarted_some_views_ago`, whose terms last 1 s | Ten seconds for that one |

All six mends were then made, but for two parts: the seeds' forgers in `tampering.rs` still let a true header go ahead, and no run of the lab reaches "no promise broken, but".

## As strict

| Change | Why |
|---|---|
| The drill's `nothing_commits_even_with_the_lost_validators_back` (0e81689c) | If nothing were erased, four of five seats would be linked and have their cosigners, so they would report to each other and vote. Then the transfer settles, or the new check of the roles fails. It waits twice as long. It no longer shows that the lost validators can vote, but they now must not |
| The searches of `disaster_plans.rs` (69759741) | Stricter. Only plans count, against the same numbers, and the export meets the liars too. The 9,000 draws include the old 3,000, though a smaller share of them must give a plan |
| `format.rs` (776d6a53) | Data and archive are held against the same fixture, which can no longer be rewritten. The old keys must be refused untouched, and then migrate |
| `laggards.rs` (3cee8c36) | It demands no slowing and no failed view, also within a roll call. The dropped cases tested the deleted throttle |
| S52's test, and `one-restart-before-a-close.toml` | Their requests for the throttle used up a defence that is gone. Times, loads and limits are the same, and the strategy sends `Lagging` in their place |
| `a_roll_call_waits_for_a_small_newcomer_that_has_been_outrun` | The distance, the siege and the check are the same, and the pause is one more fault. Reading cannot show that the newcomer still needs the wait. A planted bug in `awaited_until` would |
| The lab's two tests of unmet changes | They demand status 1, which is the new rule, and no violation, failure or unresolved transfer, which was the old pass |
| `time_to_replay` (c27a7495) | The old test keeps its transfers, delays and 3 s. The harness now treats a late page as `catch_up.rs` does. Its liars answer too soon to be hedged, so the hedge hides nothing there |
| The cases of `import` and of the archive (e093b001) | Each old input is still there, and must now be refused. The accepting case beside it has the same expected result |
| The balances in `files.rs` and the TLS tests | 2.50, 0.07 and 0.09 EUR are the same 250, 7 and 9 minor units, and no assertion changed |

## A header, and then the same block whole

No wrong result was found in the change to `publish`.

- A node that holds the payload takes it by hash and length. The block then finds itself in the tree, or not in want of a body, and is ignored.
- A node that lacks it admits the header, and the block fills it in, with the hash checked. If the header was not wanted, the block is judged afresh.
- The two have one id, so they are no rivals, and the leader's bytes are counted once.

It can cost time in two ways. A node that lacks the payload starts its fetch timer at the header, and so may ask for a block that is queued on the leader's link. And a node that is still in the old epoch
keeps 16 messages of each peer, of which such a block now takes two, so it may have to fetch sooner.
