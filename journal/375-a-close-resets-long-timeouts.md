# 375. W3: attackers kept timeouts short by closing one epoch after another

It was listed under K30 as a mere delay.

**How it showed.** Four validators of thirteen voted only in their own views, and placed only the requests of nodes. One honest validator had a round trip of 20 s, and epochs lasted 150 s. No transfer was saved in an hour, while epoch after epoch closed.

**Cause.** Each epoch began with the lowest ceiling and no record of failures, and ended before timeouts had grown enough. With the default rules, attackers with 24 seats can ask for a rekeying close every hour.

**Fix.** The ceiling, the time since a handover and the doubts of [journal 186](186-timeouts-without-limit.md) outlast a close that changes no seat or stake.

**Test.** `slow_network::a_transfer_is_saved_although_epochs_are_shorter_than_timeouts_take_to_grow`, in which the transfer takes eight minutes.

**Cost.** A ceiling that has risen falls by quick turns alone, and no longer by a close. No format changed.

That left two ways to the same end, [W6](379-a-change-of-stake-resets-long-timeouts.md) and [W7](380-a-validator-that-is-always-an-epoch-behind.md).
