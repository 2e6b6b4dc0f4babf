# 213. F11: two seconds of a wrong clock left a node broken, and ready

**How it showed.** One node's clock was 100 days ahead for 2.5 s. Each of its turns failed from then on, and it refused a token that was good for 90 days.

**Cause.** The replica's clock leaps forward and comes back at a sixteenth. An expired credential got its budgets back only when the config was loaded.

**Fix.** When the replica's clock is over ten seconds ahead of the wall's, the node stops and starts again within its process. Its timers are all set by that clock, so
setting it back in place would stall them. A credential that is valid again is let in within a second.

**Test.** `a_node_whose_clock_was_wrong_for_a_moment_recovers`, on real processes.

**Cost.** Such a correction costs a restart. One of under ten seconds is still slewed, which takes up to 160 s.
