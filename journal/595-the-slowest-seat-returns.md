# 595. T37: a slow validator's own return undid the timeouts that it needed

**How it showed.** `slow_network::a_transfer_is_saved_although_epochs_are_shorter_than_the_slow_round_trip` saved no transfer in its hour, after a change that moved its first seconds by milliseconds. With that change switched off it took 45 minutes,
and not the 27 of [W7](380-a-validator-that-is-always-an-epoch-behind.md). Turns had grown to 70 s, fell back to 4 s just before they were long enough, and had to grow again.

**Cause.** The slow validator can vote only once it has caught up with a close. That counts as a return, which clears a seat's doubt, and timeouts stopped following the slowest seat. That was the one which had returned.

**Fix.** The slowest seat need not itself be in doubt. A return ends the doubt so that an attacker's claim cannot slow an honest validator that is back. If that validator is the slowest, the delay is its own.

**What remains.** An attacker that claims to be slower still brings the old behaviour back. A return clears a seat only each time that the failures have doubled, so that costs time, and the log goes on.
`a_transfer_is_saved_although_an_attacker_seems_slower_than_the_slow_validator` shows it: the transfer takes 32 minutes in place of 27. With an attacker whose link was slower by a thirtieth, or by a third, it took 47 and 43.

**Tests.** That scenario, which is unchanged, and `the_return_of_the_slowest_seat_does_not_end_the_doubt`, in `ordering/doubts.rs`. With eight seeds the scenario takes 26 or 27 minutes.

**Cost.** A Byzantine seat that appears during a run of failures, and claims to be the slowest, is heeded once the others are in doubt. It could have had that by being present throughout.
