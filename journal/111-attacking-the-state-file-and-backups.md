# 111. Attacking the state file's start, the archives and backups

Someone who had written none of it attacked the start of [journal 093](093-a-start-that-reads-no-page.md), the archive changes of
[journal 094](094-archives-and-slack-tests.md), the account index, the audit, and backups. No way was found to lose money or confirmed data,
or to have a wrong answer served. Five false reports were.

## The state file

A start now trusts the saved hashes, so its check of the root no longer covers the pages. A wrong watermark would show only when a page was
next read. `storage/tests/store/random_lives.rs` therefore mixes commits, flushes, rounds, pruning, repairs, state syncs, backups, `verify`,
kills and power losses, with another cache size and journal setting at each start, and reads every page in each life.

It found nothing in 246 seeds of 30 lives each. In 80 of them a start was also forbidden to fall back on hashing every page, and none did.
Its four standing seeds catch each of six planted faults in the watermarks and the dirty words. It runs one lane at a time, so the races
between page readers and the background lane were only argued.

## False reports

Each has a test that failed before its fix.

| Fault | Fix |
|---|---|
| A backup or restore succeeded with a damaged newest segment, whose entries no archive has yet. It salvaged what it could, in silence | It fails, and names the segment |
| It succeeded with an old segment missing | It fails if the index is there and the manifest is not |
| It succeeded with a damaged checkpoint or manifest, and `verify` passed the manifest | Both read them |
| `verify` passed a folder that had lost its whole log | It says that the folder has no whole state |
| A corrupt header in a public archive was blamed on whichever earlier volume was sampled. That one passed its check in the next round, which cleared the record of the loss | The volumes that the proof used are compared in full |

Printing the copy's gaps was the alternative to failing. It was not chosen, since an unattended backup is judged by its exit status.

## Argued, and not shown

- After `--accept-loss`, a node whose log went further than the plan's keeps the abandoned entries in `statements/` and in its own archive. The
  index would stop at them, and an audit of that archive could call the log wrong. The runbook now says to discard both.
- Files are opened for writing even to be read, so `restore` and `verify` would fail on a read-only mount. This is not mended.
- An unreadable sector in the hash journal stops a start, as in any other file, until the journal is deleted. This is not mended.
- A backup that has lost both a segment and its index still restores, with a gap. So does the backup of a node that is backfilling.

## The two fault tests of journal 094

| Planted in the client | `a_lost_trail_…` | `…never_reach_the_tail…` |
|---|---|---|
| It never gives the effects up for lost | fails | |
| A second pass fetches every page | fails | |
| Any gap in the effects begins another pass | | fails |
| An empty run counts as an answer | | fails |
| A gap is closed only by the server that opened it | | passes |

The first is as strict as at ce2520c, with the same workload, seed and limits. The second did not exist then. It is stricter than its first
form, since it keeps that one's server, which answers but supplies nothing, and adds one that supplies a block at a time. It bounds no time
but the rig's 30 s, so it misses the last fault, which only slows a sync.

## A share for warming

Journal 093 supposed that the scattered reads of blocks starve the sequential ones that fill the cache. They did pass them in the queue without
limit. Half of the page readers now take a warming fetch first. Clients' reads get no such share, since a client could then slow blocks at
will, whereas warming ends once the cache is full. **The effect on the 70 s has not been measured.**
