# 093. A start that reads no page

**Problem.** Four validators with 8 GB each, all cached, took 11 to 17 s to give receipts after all were restarted. The target was 3. After a flush cycle
nearly every page is dirty, and a start read and hashed each, because the tree needs its hash. It then filled the rest of its cache on the
executor's thread, for up to 8 s, before it voted.

**Options.**

| | |
|---|---|
| A shorter flush cycle | Not built. A minute touches most pages, and the wear grows in proportion |
| Save the hashes in place every few seconds | Not built. That is scattered writes of the whole file of hashes, 3 GB at full size |
| Log the hashes with each commit | Not built. They would stay in the history for ever, and votes would wait for them |
| Defer the writes of every large state | Not built. It would change the steady state of a cached one for the sake of its start |
| **Journal the hashes apart, and leave the changed words in memory** | Chosen |

A deferred state already started from dirty words, so both kinds now start in one way. That replaced the pages that the ledger adopted as dirty, and
the early passes that a long redo needed ([journal 035](035-redo-in-memory.md)). The journal needs no argument for safety: the root is checked against the log,
and if it is wrong every page is hashed.

**Measured.** [The sizing guide](sizing-history.md#measured-the-longest-redo) has the runs. A quorum voted after 3.4 s on four cores each, and after 2.8 s on one
large machine. Sorting nine million transfers' effects takes 1.5 to 2.5 s of that.

**What it costs.** About 60 bytes written for each transfer. And the first seconds are served from a cold cache. With a disk each, the backlog was gone after 13 s.
With four validators on one disk it took about 70 s. The likely cause, not confirmed, is that blocks' scattered reads go ahead of the sequential ones that would
end them. Giving those a fixed share of the page readers is what to try next.

**A trap.** The first receipt came a second before anything committed, since a node finds resent requests in its log. `bench/large/restart` now
counts only transfers that were due after the kill.
