# R702. Many validators that restart together never catch up

**Found by** a run on separate machines, in which 130 small validators of 150 were down for 18 s at 25,000 transfers a second.

**Cause.** The twenty that stayed up shared their history equally, so each laggard got less than the log grew by, and none became a server. Small pages, repeated requests and requests to other laggards wasted most of the rest.
The switch to state sync looked at the replay's fixed goal, so it did not see the gap grow. The node's log said that it had caught up as soon as a quorum had answered.

**Fix.** [Journal 2561](../2561-serving-to-finish.md).

**Tests.** The scenarios in `many_laggards.rs`, and the unit tests of `sync/front.rs`, `sync/history_server.rs`, `sync/range_fetch.rs` and `sync/replay.rs`.
