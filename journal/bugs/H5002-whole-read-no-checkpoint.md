# H5002. The wait for `whole` read no checkpoint

**Found by.** A tester of the history.

**How it showed.** An old checkpoint and its parity were zeros. Three banks in turn were whole, and the fourth erased the last copy.

**Cause.** A start read only the first and the last checkpoint, and the scrub reads one a second.

**Fix.** A start reads them all, past the page cache. So the node knows of the loss before it first says that it is whole.

**Cost.** One small file for each epoch at a start (3420 has the figure).

**Test.** `foreign::a_start_misses_a_rotten_or_foreign_checkpoint_and_the_true_one_takes_its_place`.

**What was considered, and what is left.** Reading them in the background would have left the role `voting` true meanwhile.
