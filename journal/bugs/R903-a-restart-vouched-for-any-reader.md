# R903. For a moment after its start, a validator vouched for a reader that was a whole term behind (fixed)

**Found by** a tester of [the leader that stays](../2700-a-leader-stays.md), by reading. It was never released.

**How it showed.** A pong gives the position that was committed a short term ago, and opens no gate of a reader that knows less. A node that had just started gave position 0.
With a Byzantine validator's help, and old commits of the present view, that could have opened the gate of a node that was far behind. The test shows the pongs, and not that whole attack.

**Cause.** The trail of positions began at zero.

**Fix.** It begins at the position with which the node starts.

**Test.** `staying::a_validator_that_has_just_restarted_vouches_for_no_reader_who_lacks_its_log`.
