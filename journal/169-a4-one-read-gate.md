# 169. A4: after a start, statements, feeds and lists are old or empty

Also E7.

**How it showed.** After any restart, a call with no `min_position` was answered from the account index as it stood, often at position 0. On a first start, a client of genesis was told that it had no accounts.

**Cause.** Each kind of read had its own idea of "caught up". The index waited for the node to catch up, but not for itself. And its store was published before genesis was in it.

**Fix.** One [read gate](../docs/internals/protocol.md#reads) for every answer that can go stale. It has a floor, the position known to be committed when it opened. The index asks for the floor (`Call::Floor`), and
waits for it as for a caller's `min_position`. That replaces its trick of asking for a balance. The store is published once genesis is whole.

**Tests.** `a_client_is_not_told_that_it_has_no_accounts_while_the_index_is_being_built`, `an_index_that_is_behind_its_node_after_a_start_says_to_retry`, and those of `queries/gate.rs`.

**Cost.** A node gives no statements until its index has caught up. With a new disk, that is after the whole log has been backfilled and executed.
