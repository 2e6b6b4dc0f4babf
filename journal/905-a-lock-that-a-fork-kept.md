# 905. O21: a home was said to be in use when nothing used it

**How it showed.** `trust_anchor::a_node_that_lacks_an_old_checkpoint_starts_without_its_keys` failed once under `cargo test`, with "in use by another process". It opens a stopped node's home twice, and then starts the node.

**Cause.** The lock on a home is a `flock`, which was let go by closing the file. It belongs to the open file description, which a child shares from `fork` until `exec`. So if another test's thread started a process at that moment,
the lock outlived its owner. Any program that links the node and starts processes could meet that. That this caused the one failure is inferred: nothing else takes that lock in the test.

Reading the code showed a second way. `epochal credential` takes a shared lock for an instant, to see whether a node runs. A node that started in that instant refused to.

**Fix.** Dropping the lock unlocks it, which holds for every copy of the descriptor. A shared lock is waited for, up to ten seconds. An exclusive one is still refused at once.

**Tests.** In `node/src/home/mod.rs`, `a_lock_ends_when_it_is_dropped_though_a_forked_child_has_its_descriptor` and `a_command_that_looks_whether_a_node_runs_does_not_keep_one_from_starting`.

**Cost.** None.
