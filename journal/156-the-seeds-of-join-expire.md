# 156. F8: the seeds that `join` adds expire

**How it showed.** A node key was stolen, and replaced as the runbook says. It still got a link, and the whole state, from a node that `epochal join` had made.

**Cause.** `join` wrote the latest committee into the config as seeds, in case all whom the trusted checkpoint seated had left. A seed is admitted for ever, and its address outranks the ledger's.

**Fix.** Those seeds carry `until_epoch`, the epoch in which they sit. The replica drops them when it enters that epoch, since its own checkpoint then says the same. Dropping them once the node has a ledger would not do:
they would come back whenever it lost its state, while it still had the history to serve.

**Test.** `a_node_that_has_joined_lets_in_no_key_…` in `cli/tests/processes/membership.rs`.

**Cost.** One optional setting.
