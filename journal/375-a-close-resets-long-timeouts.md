# 375. W3: attackers kept timeouts short by closing one epoch after another

It was listed under K30 as a mere delay.

**How it showed.** Four validators of thirteen voted only in their own views, and placed only the requests of nodes. One honest validator had a round trip of 20 s, and epochs lasted 150 s. No transfer was saved in an hour, while epoch after epoch closed.

**Cause.** Each epoch began with the lowest ceiling and no record of failures, and ended before timeouts had grown enough. With the default rules, attackers with 24 seats can ask for a rekeying close every hour.

**Fix.** The ceiling, the time since a handover and the doubts of [journal 186](186-timeouts-without-limit.md) outlast a close that changes no seat or stake.

**Test.** `slow_network::nor_if_epochs_are_shorter_than_timeouts_take_to_grow`, in which the transfer takes eight minutes.

**Cost.** A ceiling that has risen falls by quick turns alone, and no longer by a close. No format changed.

**Limits.** An ordinary close that changes a stake still begins afresh, and attackers can have one in each `epoch_seconds`. And with epochs of 20 s and a round trip of 60 s nothing was saved in an hour even so: that validator never
enters an epoch before it has ended. So `epoch_seconds` must be far above the delay of the slowest honest validator, as a day is.
