# 530. S20: a retired voting key made a forger a peer, ahead of honest strangers

It was found by attacking the fix of [S7](333-a-validator-that-knows-none-of-its-peers.md).

**How it showed.** A validator had missed a close, and knew the node key of nobody in the new committee. Forgers with the retired voting keys, and no node key, found it under three seconds before an honest validator did. It entered their epoch,
and reported no trouble. Before S7's fix the two checkpoints would have put it in doubt.

**Cause.** A stranger was let in at once on the signature of a seat's voting key, which a node that lags cannot know to be retired. A peer's checkpoint is followed before a stranger's, and a peer's blocks are executed.

**Fix.** A claim to stand in waits three seconds, as a stranger's checkpoint does, and for as long as such a checkpoint waits. Following one drops the claim. So forgers are let in only if they alone reach the node for that long,
and then it would have followed their checkpoint anyway.

**Test.** `a_retired_voting_key_does_not_make_a_forger_a_peer_ahead_of_honest_strangers`, in `sim/tests/scenarios/rival_checkpoints/`. S7's tests are unchanged, except that the unit test now waits.

**Cost.** A validator that has missed its peers' new node keys finds them three seconds later.

**What remained**, until [591](591-a-rival-that-was-shown-in-time.md), was part of [T1](260-a-rival-that-comes-first.md), and older than S7. A forger with one node key that the node knows is a peer, and so is believed before honest strangers. The node sees the same when its one honest peer is contradicted by strangers who forge,
and doubting there would let retired voting keys alone stop it. That is the price which 591 pays.
