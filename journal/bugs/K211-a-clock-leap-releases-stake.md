# K211. A leap of a quorum's clocks releases stake early (open)

**Found by** a reader of journal 1130, and now reproduced. A member leaves, every clock leaps a month and is put right, and the member withdraws its stake within seconds. After a leap of a second it is refused.

**Cause.** Unbonding ends at a block time, and block time follows a quorum's clocks however far they leap. Clients whose clocks are right still trust the leaver's keys, which no longer have stake behind them.
Block time then stays ahead, so true deadlines seem past. The test does not cover that part.

**Test.** `a_leavers_stake_stays_bonded_although_every_clock_leaps_a_month`, which is expected to fail.

**Design, not built.** A leap looks just like an outage, so voters cannot refuse it. Let unbonding count only time in which the log ran. In a new protocol version, a step of block time beyond two epochs adds its excess to every parcel's `until`,
and to the life of evidence. An idle log has a roll call in each epoch, so it makes no such step. A real outage then delays a release, which is the safe side. Many small leaps still pass, so a `Withdraw` could also wait for a number of scheduled closes.
Late payments need more: a running voter should refuse a time that outruns its monotonic clock, until an operator confirms it. `spec/handover/src/block_time.rs` must model that first.
