# 1800. A folder store proves that it has all its commits

**The problem.** Four bugs had one cause: [J210](bugs/J210-a-backup-unpacked-over-the-store.md), [E202](bugs/E202-a-copy-in-two-passes.md), [E204](bugs/E204-a-store-without-one-file.md) and
[J209](bugs/J209-a-bad-sector-in-the-journal.md). Fjall opens whatever it finds, and the gateway assumed that a store can lose only its end.

| Option | Verdict |
|---|---|
| Check at each start that the orders' sequences join up | It reads a store that is never pruned, and says nothing of outcomes, records or events |
| A row for each commit, all read at the start | It grows by hundreds of rows a second |
| Another database, in one file | A copy of a running file is torn too, and every store would need moving |
| **Each commit writes a link and deletes the one before** | A whole database has two links, however old it is. Any run of missing commits leaves a third, or takes the first |

Only the last was built. A link also has a random number for each run, so two copies that went their own ways do not fit together.

**A lost end** leaves the links sound, so a count is kept in a file beside them. It is written after each durable commit and never synced. Damage that comes together with a power loss can therefore
go unseen if it takes only the last seconds, and the store then counts as one that went back.

**Why orders are refused and events are not.** An order that got 202 and was never sent is nowhere else, so a person must tell the callers. Events are copied from the log again.

**What is left.** A store of format 1 gets its first link when it is first opened, so a hole that it had by then is not seen.
