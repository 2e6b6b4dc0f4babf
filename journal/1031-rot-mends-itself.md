# 1031. Rot mends itself, from parity beside each file

It closes [U24](647-rot-that-nobody-has-met.md).

**The problem.** A leaver is released and erased. The same entry then rots at every member that stays, before any of them reads it, and is lost. Four earlier fixes made members read more
and sooner. None could close it, since rot can always follow the last reading. The cure is to make unread rot harmless.

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| Whose redundancy | Coding across members; parity on each disk | On each disk. Every member already holds a whole copy, so coding across them would only lower the redundancy |
| Where | Inside the segment; a side file | A side file. The first release's files open unchanged, and gain parity later |
| Stripe | 128 + 4 sectors, which is the archive's chunk; 1,024 + 32; the whole file | 1,024 + 32. For the same room it bears a burst of 128 KiB and not of 16 KiB, and mending holds 4 MiB in memory whatever the size of a segment |
| Finding the bad sector | The frames' checksums; a checksum for each sector | For each sector. A bad frame can span hundreds of sectors, and a volume has no frames. The table is kept twice, so rot in it does not void the stripe |
| Checkpoints | A second copy; the same parity | The same parity. With at least two shards it is a third copy, and there is one piece of logic |
| Mending | Write a new file and rename it; in place | In place. Open readers keep their file, a rewrite remaps a bad sector, and only wrong bytes are overwritten, so a crash costs nothing |
| Who makes it | The log lane as it writes; the background lane as it seals; the scrub's thread | The scrub's thread, a stripe at a time. Votes wait for the first, and flushes for the second |
| Ending the segment at a close | With a sync of its own; at the next sync | At the next sync, and only if the spare file is ready. A forced sync would fall on the proposals of a handover, which need none |

`disk/parity.rs` works on any `DiskFile`. An archive gets it through `Mending`, a view whose `get` reads through the parity. So the node's reads, the public volumes, `verify` and `audit`
each gained one retry through that view, and still check what comes back by their own means.

**Parity must never be the judge.** A checkpoint can be deleted and filed again with other signatures, under the same name and size, and its old parity would "mend" it. So a file is written to
only if its own frames fail, and parity is made only from bytes whose frames have passed. Those bytes are read strictly: the filler that stands for an unreadable sector would otherwise enter the parity, and
could later overwrite a sector that had come back.

**A release.** The reading before a claim waits until the segment with the departure has ended, holds each stripe against its parity, and makes whatever is missing. So old history delays a release by one
reading, as it always did. An archive that refuses the upload of a parity four times is passed over with a warning, or a bucket that has become read-only would hold a leaver for ever.

## What it costs

From `log_cost`: 3,000 blocks of 600 transfers, back to back, on three cores of a machine with a load of 50 on 32. For the last three rows it was changed to make parity on a second thread, as a node does,
or to end the segment at every sync. The runs alternated.

| | Without | With |
|---|---|---|
| Processor and disk time to make parity, for each entry | | 437, 523 and 392 ns, or 1.4% of a core at 30,000 a second |
| One step of 4 MiB, median (worst) | | 14 (27), 16 (32) and 12 (24) ms, and then a pause of 50 ms |
| The log's sync while parity is made: median of eight runs' medians | 638 µs | 604 µs |
| The same, each run's p99 | 5, 6, 8, 11, 10, 8, 1, 8 ms | 7, **90**, 10, 9, 9, 4, 7, 6 ms |
| A batch that begins a segment, as one does after a close: write and sync, medians | 711, 846, 989 µs | 859, 1,044, 1,209 µs |

So a close costs one vote about 0.2 ms. The run with a p99 of 90 ms did not recur, and the disk was shared with several builds, but that is no proof that parity had no part in it. No handover of real validators was timed.

## What went wrong on the way

- The scrub first checked only that each parity was intact, and read the segment as a client would. A test that rotted each file in turn showed that it then missed the bytes which hold no entry, as
  [831](831-rot-in-a-segments-first-frames.md) had warned. The scrub now hands each segment that it finishes to the same walk that makes parity, while it is still cached.
- A step of the reading was not charged for a segment that turned out damaged, so one step could read the whole log.
- Some twenty tests flipped a bit and expected a gap, or removed "the first objects" of an archive. They test the path through peers, which must still work, so they now lose the parity too, or name the volumes.

## What is left

Damage beyond the parity counts as a lost disk. The growing segment and the manifests have no parity. An archive's object that gives `EIO`, and not wrong bytes, is not mended. Members do not check that public volumes
have parity. Entries that are backfilled after the reading get theirs within seconds, and the claim does not wait for that.
