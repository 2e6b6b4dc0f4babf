# 946. Attacks on the fixes for W27, W32 and W35, and a longer case of Y12

**W27's test no longer guarded its fix.** With a challenge taken for a start again, [its scenario](628-challenges-reset-the-time-of-failures.md) passes, since later fixes also save that transfer.
`slow_network::a_challenge_does_not_undo_the_growth_of_timeouts` fails with that planted bug.

**The trust file is bounded.** [W32](712-retired-keys-filled-the-keyring.md)'s validator saves each checkpoint that it only hears. But one that has been held for a trusting period is pinned, and those before it are dropped.
So the file holds the closes that were heard in one trusting period, as an observer's does. With very short epochs those are many, and the whole file is written at each close.
The test is `a_node_that_only_hears_closes_saves_those_of_one_trusting_period`, in `replica/src/epoch/checkpoints.rs`.

**[W35](846-a-slow-replay-gives-way.md) lost nothing.** In `slow_network::no_receipt_is_lost_although_every_validator_in_turn_gives_up_a_slow_replay`, each of four validators gives up a replay, and the next goes down as soon as that sync ends.
All then serve every receipt. One node did sync five times in forty minutes: its disk took 30 s for a step, and the log kept its executor 70% busy. With a quicker disk or executor it synced once.

**[Y12](802-a-timeout-held-in-the-second-view.md) can cost more than was known, and stays open.** A fresh search found a transfer that waited for over 16.5 s, at which the trial ends, after one restart in a roll call. It waited for the six seconds,
for a turn of the attacker that failed views had made 4 s long, and for a hold of 5.7 s in the next epoch. Nothing new was tried, since a shorter hold has forked the log.
`search::one_restart_among_failing_views_stalls_the_log_for_under_ten_seconds` is expected to fail.

Another search found that hold too, after a restart shortly before a close: a transfer that was sent to the restarted validator waited for over 15.4 s, and the log stood still for the last 8 s of those.
Its test is `one_restart_shortly_before_a_close_holds_a_transfer_for_under_ten_seconds`. Two of three searches ended on Y12 within a few minutes, so they explored little else.
