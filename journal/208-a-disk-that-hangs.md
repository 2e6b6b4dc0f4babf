# 208. F5: a node whose disk hung said that it was ready, and grew without bound

Also H1.

**How it showed.** With its log's thread held still, a node said `voting, ready`, and grew by 5 MiB a second at 10,000 transfers a second.

**Cause.** Readiness asked only whether commits happened in memory, and blocks and commits were queued for the disk whatever it had written.

**Fix.** Beyond 64 MiB of unwritten blocks and commits the log is congested (`watermarks.rs`): the node links no block and replays no entry, so it falls behind and
catches up later. A lane that has work and finishes none makes the node not ready, and sets `trouble` (`telemetry/stalls.rs`). That takes 10 s for the log, 30 s for reads
and 45 s for the state.

**Test.** `a_disk_that_falls_behind_is_congested_until_it_has_caught_up`, and `a_node_whose_disk_hangs_says_so_and_catches_up_afterwards`, in which a real process's `fdatasync` does not return.

**Cost.** One more sync each time that the log becomes congested. A node whose background work takes over 45 s in one step is not ready meanwhile.
