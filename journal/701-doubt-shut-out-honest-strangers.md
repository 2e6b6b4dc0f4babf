# 701. T41: a validator in doubt followed a forger that no stranger could contradict

It was found by attacking the fix of [T33](591-a-rival-that-was-shown-in-time.md), which had missed it.

**How it showed.** As in [700](700-a-forger-that-contradicts-itself.md), a forger put a returning validator in doubt about some other epoch. With one old node key it then showed its checkpoint as a peer.
The validator followed that after three seconds, in which it had refused all strangers.

**Cause.** A node in doubt hears no strangers, but it went on taking three seconds without a rival for a sign that there was none. Only a conflict about its present epoch stopped that.

**Fix.** In doubt, about whatever epoch, time ends no hearing. It follows a checkpoint only once over a third of the closing committee has named it.
After a start or a stall it executes nothing until a quorum, with itself, has named its own, and it pings the seats until then.

**Tests.** In `rival_checkpoints/`: `a_wary_validator_does_not_follow_a_forger_with_one_old_node_key`, `a_wary_validator_does_not_follow_a_forger_that_carries_the_old_epoch_on`,
and `a_validator_in_conflict_goes_on_in_a_bare_quorum_across_stalls_restarts_and_closes`. The models are `hearing/CheckpointOutwaitsWariness` and `hearing/SequelOutwaitsWariness`.

**Cost.** A validator in doubt can no longer catch up from a single peer. It needs links to a quorum after each start or stall, or the digest that it needs anyway to serve reads.
That can halt a bare quorum, which is [T50](760-an-old-doubt-halts-a-bare-quorum.md). This cost now ends when it signs a close.
