# 846. BUG: W35, a very slow executor replayed for hours where a state sync takes seconds

**How it showed.** In [W3](375-a-close-resets-long-timeouts.md)'s attack, with epochs of 5 s, an honest validator took 20 s for a block. [No transfer was saved](782-a-slow-executor-stays-behind.md) in a simulated hour.

**Cause.** Each epoch added about two minutes of replay. The attackers closed 21 before timeouts had begun to grow, and 79 within the hour, so no growth of timeouts could have helped in time: with [W34's fix](845-catching-up-is-a-step.md) alone the test
still failed. A replay gave way to a state sync only by the number and size of its entries, which assumes an executor of ordinary speed. This one was a thousand entries behind.

**Fix.** A replay also gives way once the executor has spent a minute on it, and a second for each MiB of state, if at that pace the rest would take as long again. Only the executor's own time counts, so peers cannot bring that about by serving slowly.
Nor can one pause. Attacking this fix found [W40](847-a-sync-waited-thirty-seconds-at-most.md).

**Tests.** `slow_network::a_transfer_is_saved_although_a_slow_executor_takes_four_epochs_for_a_block`, in which the transfer now takes five minutes, and two in `replica/src/execution/replay_pace.rs`.

**Cost.** Such a validator has a gap in its history until the backfill ends, as after any sync. If its peers are very slow too, the sync can take longer than the replay would have. An operator who sets `far_entries` turns this rule off. No format changed.
