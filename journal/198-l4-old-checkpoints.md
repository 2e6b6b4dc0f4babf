# 198. L4: fetching the old checkpoints costs the square of their number

**How it showed.** After 1,600 epochs, a node with a new disk received 93 times the bytes of the checkpoints.

**Cause.** Any full page made the node ask for the next. Backfill goes backwards, so each of its pages began a walk forwards over all that the node already had.

**Fix.** A page is followed only if it reaches the pinned checkpoint. Nothing before that is in doubt.

**Test.** `a_node_that_fills_in_its_history_gets_each_old_checkpoint_about_once`. On real processes, after 1,600 epochs, a node now receives 1.2 times the bytes of the checkpoints.

**Cost.** None.
