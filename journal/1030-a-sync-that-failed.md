# 1030. After a failed sync, a start writes again what it cannot show to be durable

**The problem.** A node stops when `fdatasync` fails, and its unit starts it again in 2 s. Linux has by then marked the unwritten pages
clean. It goes on serving them from its cache, and no later sync writes them (Rebello et al., "Can Applications Recover from fsync
Failures?", 2020). A start synced the newest segment, which succeeded, read those pages, and took them for durable. It could then vote for a
block that a power loss would take away. It was found by reading: the simulated disk could not show it, since its next sync wrote all that was pending.

**Showing it.** `FaultyDisk::fail_sync_after` now fails a sync as Linux does. All, half or a tenth of its sectors stay in the cache alone, until
an eviction, `Advice::Done` or a power loss. Five new tests all failed at once:

| Where | What a start believed | After a power loss |
|---|---|---|
| The log | The last batch | A gap, or no state |
| `DoubleSlot` | The newest version | The version before |
| `DoubleSlot` | That the old keyring had been overwritten | The old key was back on the disk |
| A state sync | That pages which hashed right need not be fetched | "The state was taken for damaged" |
| Random lives of the state file, with evictions | Any of these | The same |

**Options.**

| | For | Against |
|---|---|---|
| Evict in the process that saw the failure | No cost at a start | A kill between the two leaves the fault |
| Evict at each start, and then read | One call | It is only advice. The start reads up to 64 MiB from the disk again, half a second at 125 MB/s |
| `O_DIRECT` for the start's reads | Not advice | Later reads still meet the cached pages, and some file systems refuse it |
| Write again what was read, and sync | Holds whatever the cache does | Too much for the state's files, and it cannot tell an erased slot from an empty one |

**Chosen.** Whatever a signature rests on is written again. For the log that is only what follows the length which its last frame calls synced, so
usually one batch. It is written before it is scanned, since an eviction between a scan and a rewrite would bring the fault back. A `DoubleSlot` rewrites its intact frames.
Their tests also run on a disk that ignores advice. What is checked against a hash anyway is evicted: the pages and the journal at the start of a state sync. A
`DoubleSlot` is evicted too, for the sake of its erasures.

**What needs nothing.** A checkpoint, an index, a manifest and `state.trail` get their names only after a sync has succeeded. The watermarks of the pages
move only after one, and a redo rewrites every word after them whether or not the page already shows it. The hash journal is copied and deleted at each start.

**A wrong turn.** The first `DoubleSlot` fix saved the newest value afresh. That would have stamped an old value with the present format's number.

**Seeds** draw the fault too. 1,500 passed, in which it was set 1,719 times. With four planted bugs in at once, the two for this fault among them, 2 of the same seeds failed.

**Not shown.** No test fails a real device's sync. A failed sync of a folder is not modelled: ext4 and XFS shut the file system down.
