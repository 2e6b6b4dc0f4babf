# 845. BUG: W34, timeouts did not follow the time that a validator needs to catch up

**How it showed.** In [W27](628-challenges-reset-the-time-of-failures.md)'s attack, with links that broke every ten minutes, [no transfer was placed](781-broken-links-hold-a-transfer.md) in eight simulated hours.

**Cause.** The trace shows the validator that the quorum needed beginning a replay in each epoch, and ending one in three hours. A page of the log took 12 s or more, and each close ended the replay and made its page useless.
The validator reported only the steps of its own disk and executor, which were quick. So only the growth by failures was left, which needs seven hours without a reset for a wait of 25 s. The broken links reset it several times in each doubling.

**Fix.** The time that a validator spends on replays and state syncs within one epoch is a step like any other, and is in its pings. Once every seat that can vote is in doubt, timeouts follow it.
As with any step, the figure at most doubles each time, so one long catch-up after an outage changes nothing. But an outage can leave several, which was [W50](945-one-outage-leaves-several-catch-ups.md).

**Tests.** `slow_network::a_transfer_is_placed_within_twenty_minutes_although_reads_are_slow_and_links_break`, in which the transfer is placed after four minutes, and one in `replica/src/ordering/timing/own_delay.rs`.
The first test, `links_that_keep_breaking_do_not_keep_timeouts_from_growing_by_failures_alone`, allows three hours and [no longer fails without the fix](996-two-planted-bugs-went-uncaught.md).

**Cost.** A validator that has had to catch up several times in a row seems slow until two leaders have handed over. If the quorum needs it meanwhile, a Byzantine leader can use the whole ceiling. No format changed.

Slowness that is in neither a ping nor a catch-up, such as that of a crowded block server, still has only the growth by failures.
