# 011. Copy by difference, and keep no record of progress

**Problem.** A newcomer needs a state that changes 60,000 times a second, from peers that lie, crash and must keep voting,
with no snapshot. A node with an old disk, a damaged one, or half a copy needs nearly the same thing.

| Option | Why not |
|---|---|
| Pin a snapshot at each server | A minute of traffic touches nearly every page of 2 GB (journal 010), so it is a second copy of the state |
| Fetch the pages that differ, again and again, with no effects | Pages change at up to 245 MB/s, so the rounds need not shrink |
| Record each chunk's position, and resume from the record | Needs effects from before the crash, which peers keep for seconds; and a torn write makes the record false |
| A server lists where its state lies | A lie would show only at the last root check, with no one to blame |

These were judged by argument and arithmetic, and not built.

**Choice.** `docs/internals/state.md` describes it. The copier hashes what it has, and a chunk carries only the pages that differ, so
an empty, old, damaged or half-copied file is one case with one code path, and nothing but "this is not a state" is ever
recorded. The siblings in each chunk's proof show what else there is to fetch. The cost is that every pass reads the whole
local file, even to repair one page.

**Measured** with `epochal-lab run` and a `join` event, single runs, on a 32-core machine that other work had overloaded
by two to fourteen times. They show that it works, and say little of its speed or of its effect on clients.

| Validators + newcomers | Transfers/s | State | Load average | Each newcomer | Commit |
|---|---|---|---|---|---|
| 4 + 1, then one wiped | 3,000 | 32 MB | 66 | 0.22 s and 0.16 s: 147 and 204 MB/s | `3c889da` |
| 4 + 1 | 3,000 | 1 GB | 109 | 7.3 s: 140 MB/s, or 7.1 s per GB | just after `2b20256` |
| 12 + 3 | 10,000 | 1 GB | 58–73 | not finished when the run ended | `3c889da` |
| 4 + 1 | 3,000 | 2 GB | 148–455 | not finished; no chunk in its first 4 s | `b442a3c` |
| 12 + 3 | 10,000 | 32 MB | 440 | 2.4–2.6 s: 13 MB/s | `b442a3c` |
| 12 + 3 | 10,000 | 512 MB | 320–440 | 7 MB/s, not finished | `b442a3c` |

The last run failed its check. The network settled 2,800 a second, and when the drain ended six transfers were unresolved,
two of them never answered. The cause was not found. With four servers the limit is their pace, 48 MiB/s each. Later
figures, for twelve validators with 2 GB and for thirty newcomers, are in [the performance history](performance-history.md).

**Wrong guesses.**
- That any effects from a peer show that the trail is alive. A liar can dole out true ones slowly for ever, while honest
  peers forget the rest. The trail must now reach the newest chunk in time.
- That a seal which Trust opens can be kept. Trust takes its own checkpoint's statement under any seal, forged or not.
- That eight seconds is a fair wait before a new pass. In the simulator a pass 40 ms old, begun from a lagging peer, kept a
  bare quorum waiting for all of it. A young pass now gives up after two.
- The same seed, 8000038, then never recovered: blocks of the views that failed meanwhile filled the room for arrivals, and
  the certified blocks below them pushed each other out. Blocks that lead to no goal now go first.

**Open.** Chunks are read on the lane that syncs the state file, so a slow disk delays serving; the overloaded runs may
show that. A page that fails its check could often be fetched alone, without leaving the committee for a whole pass.

**As finally measured** (5e87339, a quiet 32-core machine, three runs). Three newcomers copied 2 GB from twelve validators at
10,000 transfers a second in 16.7 to 19.9 s, which is 8 to 10 s for each GB, and were following the head 4 to 8 s later. The
handover paused receipts for 44 to 114 ms, as it does with 32 MB (98 to 107).
