# K228. Lanes make a starved host slower (open)

**Found by** a reader of journal 1301, in which fourteen scenarios failed with `lanes = true`, one of them untraced and on a starved host.

**How it shows.** In the burst of `flow_control.rs` on such a host, lanes raise the median wait from 6.5 to 7.2 s, and the timeouts from three to ten. Every transfer settles. That this is the untraced scenario is our guess, and the cause is still unknown.

**Test.** `lanes_neither_fail_views_nor_slow_a_burst_on_a_starved_host`, which is expected to fail. The whole suite has still not been run again with lanes.
