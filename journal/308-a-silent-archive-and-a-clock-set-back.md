# 308. X9: a node with a silent archive exited when its clock was set back

**How it showed.** The node began to start again, and exited with "is in use by another process".

**Cause.** F11's fix starts the node again within its process. F12's leaves behind a thread that waits for an archive, and that thread keeps the home locked.

**Fix.** In that case the command replaces its process with a new `epochal node`, which ends the thread and frees the lock. To share the lock would let the
old thread prune beside the new store.

**Test.** `a_silent_archive_does_not_end_a_node_whose_clock_is_set_back`.

**Cost.** None. If the program's file has been replaced meanwhile, the node exits and its supervisor starts it.
