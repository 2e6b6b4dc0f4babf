# 261. O1: `trust renew --home` aborted on a node that has an archive

**How it showed.** The command panicked with "Cannot drop a runtime in a context where blocking is not allowed".

**Cause.** Since [142](142-a-digest-was-ignored.md) a renewal opens the store, whose archive has a runtime of its own. It did so inside the command's runtime.

**Fix.** It runs on a thread that may block.

**Test.** `a_node_that_has_an_archive_can_be_renewed`.

**Cost.** None.
