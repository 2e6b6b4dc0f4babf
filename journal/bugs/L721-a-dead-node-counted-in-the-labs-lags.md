# L721. A node that had stopped for good counted in the lab's lags

**Found by** a tester of the lab, before any release had it.

**Cause.** The lab took a node to have run throughout if one process gave all its samples, and did not ask when they ended. So the last lag of a node that was killed for good
passed for its lag at the end, and its few views entered the median of `leader_changes`. A run whose only node died after 1.5 of 12 seconds reported an `index_lag_ms` of 43.

**Fix.** A node counts only if it gave the last sample, or was never seen stopped. The second case keeps a node that is too busy to answer, which is the likeliest to lag.

**Test.** `a_node_that_stopped_for_good_does_not_count_but_one_too_busy_to_answer_does` in `testing/lab/src/results/lags.rs`.
