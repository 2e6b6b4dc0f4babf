# K228. Lanes make a starved host slower (gone with lanes)

Lanes were deleted, and this bug and its test with them: see [2720](../2720-lanes-are-deleted.md).

**Found by** a reader of journal 1301, in which fourteen scenarios failed with `lanes = true`, one of them untraced and on a starved host.

**How it shows.** In the burst of `flow_control.rs` on such a host, lanes raise the median wait from 6.5 to 7.2 s, and the timeouts from three to ten. Every transfer settles. That this is the untraced scenario is our guess.

**Test.** `lanes_neither_fail_views_nor_slow_a_burst_on_a_starved_host`, which is expected to fail. The whole suite has still not been run again with lanes.

**What we tried.** These are the median waits with three seeds, in seconds.

| | 0 | 1 | 2 |
|---|---|---|---|
| No lanes | 6.4 | 6.5 | 6.4 |
| Lanes | 6.8 | 7.0 | 7.1 |
| A node never leaves its hub | 7.3 | 7.6 | 7.6 |
| No hub while the round trip is that of one site | 7.2 | 7.4 | 7.6 |
| No hub while the node waits for processors | 6.3 | 6.3 | 6.6 |

The last closes the gap, so the cause is what a lane costs in processor time. It was not kept, because it fails `nodes_stay_with_their_hubs_when_twice_the_capacity_is_offered`. Limiting it to one site has not been tried.
The failed view is luck: one run in five had one without lanes too.
