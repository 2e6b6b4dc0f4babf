# R1101. A leader could leave out what a replaying validator still held (fixed)

**Found by** the builder of [3221](../3221-hiccups-and-swamped-nodes.md), in testing that. It left P15 weaker than under rotation.

**How it showed.** A validator that cannot keep up in the end replays the log, and may go from one replay to the next. It then refuses new requests, and did not judge the leader. A censor could leave out those that it took before, for the rest of the term.

**Fix.** During a replay the node asks its ledger for the oldest of its requests that has no entry. If the same one stays the oldest through 2.5 s of the log, the leader has passed it over. That time is counted by when the node first heard of the commits that it has now replayed, so it depends on no other clock, and not on how slow the node is.
A leader takes each member's requests in their order and gives each member a share, so an overload does not explain such a wait.

**What else was tried.**

- *Objecting blindly after some time.* On noisy hosts some validator is often replaying, and each would cost an honest leader its term.
- *Keeping the overdue list through the replay, and judging the leader by that.* It was built first. A request is listed only after one lag, and the replay must then reach the time of the listing, which takes a second and longer one. The test's victim replays at a third of the log's speed, and had not objected after 20 s.

**Cost.** A forward that is lost just before a replay is not sent again until that ends. Its node then blames an honest leader, which costs one change of leader.

**Tests.** `a_leader_that_leaves_out_what_a_replaying_validator_still_holds_loses_its_term` was expected to fail, and passes with its limit unchanged. `a_validator_that_cannot_keep_up_unseats_no_leader_that_serves_it` still passes.
