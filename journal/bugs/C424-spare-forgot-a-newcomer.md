# C424. `spare` forgot a newcomer that had answered and then failed

**Found** by a tester of the fixes to the history. The node was stopped, the close seated the dead newcomer, and the log halted.

**Cause.** The fix of U404 worked out the next committee from the sitting members alone.

**Fix.** While a roll call is open, the stake of each newcomer that it calls counts as failed. Counting every member that has asked to join would let one that never comes keep all others from being spare.

**Tests.** `safe_steps::a_newcomer_that_the_open_roll_call_may_seat_counts_as_failed`.

**Cost.** A wait for `spare` may last until that roll call has ended.
