# 1130. Epochs must close while block time is far ahead

**Problem.** A stress test set every clock thirty days ahead, and then put them right. Payments went on, but no epoch closed again. Block time never goes back, and it stood still until the clocks should
reach it. So no voting key was renewed, no hold expired and no business day ended. A client reckons its trust from when it heard a checkpoint, so every client's would have expired after 14 days.

| Option | Why not |
|---|---|
| Let block time go back | Entries, statements by date and the ends of blocks in a replay all rest on its rising |
| Validators say on the log that the epoch has run its time, and a quorum opens the roll call | A new operation and new state, so it cannot help a network on protocol 1. Holds, days, rekeying and unbonding would each need the same |
| Close after so many blocks | The ledger does not see empty blocks, and a leader chooses their number |
| Each node keeps a second clock that runs on from the highest certified time, and uses it as it does the first | The two seconds of drift would be granted on every block, so Byzantine leaders could run block time ahead without limit. And after an outage, a leader that had stayed up would be far ahead of a voter that had restarted |
| **Slew it, as NTP does a clock** | Chosen. No format and no rule of the ledger changes |

**The rule.** A leader adds half of the time that its own term has lasted to the time of the block that it builds on. It remembers nothing between terms, so an outage leaves nobody ahead. A voter allows any
certified time, plus three quarters of the time since it saw that, with no drift on top. The difference between the two rates gives voters slack, so that votes soon wait for nothing.

Leaders do so only while block time leads by over an epoch. A smaller error, such as an hour of summer time, is made up as fast as before.

**Safety** does not rest on the rate. Every certified time is within an honest voter's allowance, and no allowance grows faster than three quarters of a clock. `spec/handover/src/block_time.rs` checks that, and fails if
the drift is added or a wait is counted twice.

**Cost.** A large error takes at least twice as long to make up, and meanwhile a payment whose deadline is near the true time is refused as late. Block time does not run between terms, so across sites an epoch
takes up to about three times its length. Trust therefore lasts only if an epoch is under a quarter of the trusting period. By default it is a fourteenth.

A leap of over the trusting period still expires a client whose own clock leaps too. That is the trust rule at work, and it ends when the clock is put right.

**Tests.** `fast_clocks.rs`. The allowance replaces an older rule, that a block which adds only a microsecond to a certified time is always in order.
