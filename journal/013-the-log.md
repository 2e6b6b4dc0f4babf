# 013. One log, of segments that stand alone

**Problem.** Every vote waits for the log, and the log is also the history, which grows by 500 GB a day at 30,000
transfers a second. It must be cheap to write, quick to recover, and able to find and prove any old request.

**Choice.**
- *One log for blocks and history.* A commit points into its block, so a transfer takes 194 bytes, and 17 of index. Writing
  entries apart from blocks would write every request twice.
- *An index for each segment, written once,* and not `fjall` as first planned. A key-value store brings threads and files
  that the simulator cannot break, and it rewrites what it holds. We did not build it, so there is no figure for it. A segment
  and its index also leave for the archive together.
- *Summaries of senders* keep a search from opening every index. Sequences rise with the log, so the lowest and highest in a
  stretch rule it out, at 21 bytes for each sender where a filter would take a byte or more for each entry.
- *A segment repeats the blocks that may yet commit.* That is a few blocks in 64 MiB, and no segment needs another.

**Measured** at 08205cd with `examples/log_cost.rs`: 3 million transfers from 2,000 clients, 600 to a block, ext4 on a
virtual disk. Three runs. The 32 cores were shared, at a load average of 140 to 230, and all times are by the wall clock.

| | Three runs |
|---|---|
| Log lane without the sync, ns for each entry, indexing included | 306 / 326 / 348 |
| Background lane, state file included, ns for each entry | 154 / 175 / 128 |
| Writing a block and its commit, p99 | 437 / 477 / 624 µs |
| Finding and proving a new receipt, p50 | 150 / 149 / 181 µs |
| The same for the oldest, eight segments back and in the page cache | 556 / 530 / 720 µs |
| Start after a kill, with about a minute of effects to redo | 1.3 / 1.2 / 1.4 s (later runs, load average 45) |

Ways to sync, with a throwaway script on the same disk: 500 of each, shuffled. Cells are the p50 in ms of three runs.

| Log, 116 KB a batch | | Signing record, 700 bytes | |
|---|---|---|---|
| **Append** | 3.5 / 3.6 / 3.4 | **Two slots in place** | 2.9 / 3.0 / 3.2 |
| Overwrite a file of zeros | 2.5 / 3.5 / 3.1 | Write, rename, sync the folder | 8.3 / 8.8 / 8.3 |

Zeroing a segment first saves little here, and writes every byte twice. The keyring uses the record's slots too: a rename
would free the old key's blocks without overwriting them.

**Wrong guesses.**
- The first plan dropped a damaged segment whole. Damage at different places on every validator would then lose entries that
  each still held. Now one bad byte costs at most two commits.
- The peaks after a gap prove what follows it, but not what comes before. That needs hashes from inside the gap, which we take
  from the proof that comes with a peer's entries.
- A repair removed a bad index without syncing the folder, and a power loss brought it back. The corruption test found it.
- An intact keyring that did not decode was treated as lost, and erased. The fixture caught a change to its encoding, which in
  a release would have erased every validator's key at once. Such a file now stops the node.

**Still open.** A vote takes two syncs in turn, the log's and then the record's. The list of segments grows with the log.
