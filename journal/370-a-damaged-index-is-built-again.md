# 370. V17: a damaged index of statements waited for an operator

What [181](181-e11-a-lost-keyspace.md) left.

**How it showed.** With the files of `statements/` overwritten, the node said that it kept no statements, also after a restart.

**Cause.** Every failure of the index was final, though all of it can be recomputed.

**Fix.** After an error that may be damage, met in opening, indexing or a query, the store is opened again. After a second it is emptied and built again, once in a run. A want of
descriptors, space or rights stops it as before.

**Test.** `a_damaged_index_is_built_again`. It shows damage that is met in opening.

**Cost.** Statements say to retry while the index is built.
