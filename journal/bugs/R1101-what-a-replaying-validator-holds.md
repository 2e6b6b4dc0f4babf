# R1101. A leader can leave out what a replaying validator still holds

**Open. Found by** the builder of [3221](../3221-hiccups-and-swamped-nodes.md), in testing that.

**What happens.** A validator that cannot keep up in the end replays the log, and may go from one replay to the next. It then refuses new requests, and does not judge the leader. A censor can leave out those that it took before, for the rest of the term.
Under rotation the next leader would have placed them, although the validator could have given no receipt until it had caught up. An SDK that has another endpoint sends them there within seconds.

**What was considered.** It could object blindly after some time. But on noisy hosts some validator is often replaying, and each would cost an honest leader its term.
It could instead ask its ledger, during the replay, whether a request has an entry once the replayed blocks are dated seconds after that was sent. That should work, and was not built for lack of time.

**Test.** `a_leader_that_leaves_out_what_a_replaying_validator_still_holds_loses_its_term`.
