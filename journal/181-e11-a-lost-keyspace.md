# 181. E11: an index that has lost one file gives empty statements

**How it showed.** Without one file of `statements/`, feeds, lists and statements by reference came back empty, with no error.

**Cause.** The key-value store makes a keyspace anew if it cannot find it, and the index's tip was in another.

**Fix.** Every batch writes the tip into every keyspace. On opening, an index whose keyspaces disagree is emptied and built again from the log. That also catches a keyspace that is merely older than the rest.
The [read gate's floor](169-a4-one-read-gate.md) keeps it from answering meanwhile.

**Test.** `a_store_that_has_lost_any_keyspace_starts_again_and_a_whole_one_does_not`.

**Cost.** Six small writes for each page of the log.
