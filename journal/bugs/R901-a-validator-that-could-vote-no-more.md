# R901. A validator that had not voted for a moment could vote no more under that leader (fixed)

**Found by** a tester of [the leader that stays](../2700-a-leader-stays.md), by reading. It was never released.

**How it showed.** Among four real validators, one was restarted, and showed as voting. Four seconds later another was killed, which was not the leader either. The log stopped for 660 ms, until the view had been timed out.
In the simulator, a validator whose cosigner was away for five seconds cast no more votes, although it held every block.

**Cause.** A validator's votes in one view must form a chain. It checks that in its block tree, which keeps at most 48 committed blocks, and none from before a replay.
Once the block of its last vote had left the tree, every later block was refused. Under rotation that cost the rest of a short term. Now it cost up to a minute, or an hour.
Nothing showed it: the node did not object, and its confirmations counted as votes in the status. So restarts and hiccups used up the margin unseen.

**Fix.** The rule is the same.

- When a commit passes the block of the last vote, the safety rules remember that. Every later root descends from it, so a descendant of the root will do.
- After a replay, as follows most restarts, the node has not seen those blocks, and cannot know. It objects when a block is first refused for that reason, and the leader steps down in good order.

**Not taken.** The rule could let go of a vote once a QC of the same view is as high. A restart would then change no leader. That changes a rule of voting, so it needs `spec/ordering.py` first.

**Tests.** `staying::a_validator_that_was_down_for_a_while_votes_again_within_a_second` and `staying::a_validator_that_could_not_sign_for_a_while_votes_again_under_the_same_leader`.
