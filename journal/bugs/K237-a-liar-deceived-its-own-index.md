# K237. The lab's liar deceived its own index

**Found by** the check of the promises (journal 1630), which only inferred the cause. It repeats in three seconds with `--statements` and one validator that tells `forge-reads`.

**Cause.** It is the lab's fault, and not the node's. The index reads the log by the same calls as a client, and the liar forged every answer. The index rightly found that the entries were false.

**Fix.** The liar spares the calls of the node's own parts. Its clients still get forged balances, receipts and pages. The verdict is unchanged, so a failed index still fails the run, even at a liar.

**Test.** `a_validator_that_forges_reads_keeps_a_true_index_of_its_own`. It costs the product nothing.
