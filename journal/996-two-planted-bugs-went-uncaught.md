# 996. Two planted bugs went uncaught

A whole run of `plant` found two bugs that their tests no longer caught. The system did not change.

**`catching_up_is_not_timed`** undoes [W34's fix](845-catching-up-is-a-step.md). Without that fix the scenario's transfer is now placed after 43 simulated minutes, which is within its three hours. Which change shortened that was not traced.
With the fix it takes four minutes, so the fix still matters. `slow_network::a_transfer_is_placed_within_twenty_minutes_although_reads_are_slow_and_links_break` is the same attack with a tighter limit, and fails without it. The old scenario stays.

**`an_own_close_vouches_for_the_next_epoch`** undid only half of [T52's fix](770-an-own-close-vouched-for-the-next-epoch.md). Since [T60](818-an-old-word-of-a-checkpoint.md), a new epoch begins a hearing in two places: as it is entered, and when the highest commit is next looked at.
The planted bug removed only the first. It now removes both, so that a new epoch ends a stall without a hearing, as it once did. T52's three tests and T60's then fail, three of them with two entries at one position.

No test in `rival_checkpoints/` needs the first place alone.
