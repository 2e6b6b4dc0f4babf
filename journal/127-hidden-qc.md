# 127. M13: a hidden QC outlived its blocks as disks were replaced

**How it showed.** A leader kept a QC to itself, nothing later committed, and two of its voters had their disks replaced in turn. Once it was shown, no
leader could build on it.

**Cause.** A node read `voting` once it had the last commit, whatever its record said that it had voted for.

**Fix.** After every start a node is whole only once a block has committed at or above the last vote on its record, or the epoch has ended. It
cannot tell an old disk from a current one, and fetching the block of that one vote would not do, since the hidden QC may be of an
earlier view. The runbook waits for this ([117](117-replacing-disks.md)).

**Test.** `a_hidden_qc_does_not_stop_validators_whose_disks_were_replaced_in_turn`. Its operator now goes on to the second disk only if the first
node says `voting`, for which it is given a minute. Before, the test demanded that it say so, which is the bug.

**Cost.** A restarted validator reads `rebuilding` until the next commit.
