# 231. Q2: a node went on vouching after it had lost a checkpoint

**How it showed.** By reading, and then in the test below: a checkpoint's file rots, and the node never has it again while it runs.

**Cause.** The store deleted a damaged checkpoint and told nobody. The replica learnt what was held only at a start, so it stayed
whole, kept its claim, and fetched nothing. Nothing read checkpoints unasked either.

**Fix.** The scrub reads one checkpoint in each step. The store reports a loss, and the backfill goes on from the one above it.

**Test.** `a_checkpoint_that_rots_is_fetched_again_and_its_node_is_not_whole_meanwhile`.

**Cost.** The checkpoints below the lost one are fetched again too, and then dropped as duplicates.
