# K211. A leap of a quorum's clocks released stake early, and makes true deadlines seem past

**Found by** a reader of journal 1130.

**How it showed.** A member leaves, every clock leaps a month and is put right, and the member withdraws its stake within seconds. Block time then stays ahead, so a payment with a true deadline is refused as late.

**Cause.** Block time follows a quorum's clocks however far they leap, and never goes back. Clients whose clocks are right still trusted the leaver's keys, which had no stake behind them.

**Fix.** From protocol version 3, an epoch that has overrun counts toward no unbonding and no life of evidence ([2061](../2061-a-leap-of-the-clocks.md)). **The late payments are open.** A fix for them was built, and [made things worse](../2062-a-running-node-doubts-a-leap.md).

**A short leap is open too.** One that ends less than an hour after the scheduled close counts in full, and several in different epochs add up.
No rule of the ledger can end that. It is a function of the log, and such a leap leaves the very log of an epoch in which nobody sent anything. If that epoch did not count, an idle network would never free stake.
To add an epoch and an hour to every delay would cover one leap and not two, and the margin of unbonding over the trusting period already covers six by default. Only a node's own steady clock could tell, which is the attempt that made things worse.

**Tests.** `a_leavers_stake_stays_bonded_although_every_clock_leaps_a_month`, the ledger's `overruns::`, and the model `unbonding`.
`true_deadlines_hold_after_every_node_was_started_with_a_clock_that_was_far_ahead` and `stake_stays_bonded_through_a_leap_that_ends_at_the_scheduled_close` are expected to fail.

**Cost.** After an outage that delays a close by over an hour, stake is free later by that epoch's length.
