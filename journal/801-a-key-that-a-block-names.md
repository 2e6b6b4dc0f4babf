# 801. Y10: a node key that nobody knew yet stalled a bare quorum (fixed, unless another validator restarts too)

**How it showed.** A leader committed its own member's `RotateNodeKey`, and restarted with the new key before the others had the certificate. [Nothing committed for 14.6 s](741-a-node-key-that-nobody-knows-yet.md).

**Cause.** The others had voted for that block and executed it, but chose their peers by the committed ledger alone. So the only node with the certificate was a stranger for 5.6 s, and its own wait began only after that.
The last three seconds were not that wait, as 741 says, but the second view that it sits out.

**Fix.** A validator also lets in a seat's next node key that a speculative block names, as an observer. The leader then connects at once and brings the certificate. It speaks for its seat only once the block is committed, as before.

No wait is shortened or skipped, and no rule of trust changes. The request has its operator's signature, and the key gets the link that a commit would give it. A forger with retired keys must be a peer already to have a block executed,
which is the case `hearing, a forger with a node key` of the model. A Byzantine leader can let in one key for a seat whose operator key it has, which it can also do by committing the request.

Running the waits together was not built. Time as a stranger cannot count towards the wait for reports, since the missing seat would not have answered a stranger either.

**Tests.** In `new_node_keys.rs`, `a_node_key_that_no_peer_knows_yet_stalls_a_bare_quorum_for_under_ten_seconds` was expected to fail, and now has a stall of 7.3 s. `an_unknown_node_key_after_an_outage_stalls_a_bare_quorum_for_under_ten_seconds` has 9.1 s.

**What remains.** A peer that has restarted too executes nothing for the three seconds of [its hearing](592-a-sequel-after-a-stall.md), so it does not know the key. The certificate then begins a second hearing, and only after that does it have the reports with which its
own wait begins. That is 12 s. Both hearings keep retired keys from carrying on a closed epoch. `an_unknown_node_key_among_restarted_peers_stalls_a_bare_quorum_for_under_ten_seconds` is expected to fail.

**Cost.** A key whose block is abandoned may stay connected, as its member's observer, until the next commit that is not only clients' requests.
