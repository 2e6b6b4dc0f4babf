# K211. A leap of a quorum's clocks released stake early, and makes true deadlines seem past

**Found by** a reader of journal 1130.

**How it showed.** A member leaves, every clock leaps a month and is put right, and the member withdraws its stake within seconds. Block time then stays ahead, so a payment with a true deadline is refused as late.

**Cause.** Block time follows a quorum's clocks however far they leap, and never goes back. Clients whose clocks are right still trusted the leaver's keys, which had no stake behind them.

**Fix.** From protocol version 3, an epoch that has overrun counts toward no unbonding and no life of evidence ([2061](../2061-a-leap-of-the-clocks.md)). **The late payments are open.** A fix for them was built, and [made things worse](../2062-a-running-node-doubts-a-leap.md).

**Tests.** `a_leavers_stake_stays_bonded_although_every_clock_leaps_a_month`, the ledger's `overruns::`, and the model `unbonding`.
`true_deadlines_hold_after_every_node_was_started_with_a_clock_that_was_far_ahead` is expected to fail.

**Cost.** After an outage that delays a close by over an hour, stake is free later by that epoch's length.
