# 2581. Idempotency keys that stall nobody

## The problem

Every order of a gateway now has a tag, so the tree of tags will outgrow memory. A tester had shown three faults at that size.

- **A cold tree stalled everyone.** The executor read each path a page at a time, and each tagged request ended its batch, so its accounts were not prefetched either. With a million keys and a cache of 16 MiB, another client's p99 went from 49 ms to 2.2 and 2.9 s.
- **At the quota, calls waited for up to a minute in place of being refused.** Only then must admission know whether a tag is used. It walked the tag's path in the directory's small cache, 64 misses at a time, and pushed out the replay windows of every sender.
- **An export held all tags in memory,** and so did every reader of `genesis.json`.

## What we did

No root changes. `old_roots/version_3.rs` replays a keyed log of 486dc0ef, and pins the digest that it gave a genesis with inherited tags.

| Change | Why it is sound |
|---|---|
| A stride's tags walk down together, a level at a time, and a tagged request stays in its batch unless its member is within a stride of its quota | A full node never changes, so a search can go on from it after other tags were added |
| The executor has the paths fetched before the block runs, in one round for each cold level | The unchecked pages only say what to fetch next. Execution checks each page as it enters the cache |
| The directory asks the executor about a tag, and keeps only the answer with the sender's count | Every new tag raises that count, so "unused" is true for as long as the count stays. No answer ever needs to be withdrawn |
| An export writes `tags.bin`, in order, and the genesis has its count and digest | A walk that carries each node's slots down to where they belong gives them in order, with one path in memory. Planting gives out each page once it is full |

One client sent 8,000 keyed payments a second into a cold tree, while another sent a few without keys. These are three runs of each, on a 32-core EPYC.

| | 486dc0ef | 099dc83d |
|---|---|---|
| The quiet client's p99, in ms | 1,845, 1,982, 1,371 | 33, 29, 32 |
| The busy client's payments each second | 5,002, 4,279, 4,224 | 7,997 |

The refusal at the quota and the export have tests, but were not timed with millions of keys.

## What we did not take

- **Let the reader's thread walk the path itself,** in one fetch. A page that was evicted while dirty is its copy on disk plus a delta that only the executor has. Under keyed load most pages of the tree are like that, so the walk would follow stale children and bring pages that fail their check.
- **Refuse every keyed request at the quota.** It needs no look-up. But a repeat of a paid key would be told that there is no room, and its sender might pay another way.
- **Let the block decide at the quota.** It works with no new query, but each refusal would cost a place in a block and a second of waiting.
- **A page that follows from the tag's hash,** with no tree. That takes one read, but a new format, and it lets a member grind keys to fill another's page.

## A wrong guess

The first test of reading ahead had a cache of 64 pages, and the executor still read 26. The block's own dirty pages had overflowed that cache, and the directory's update read them back. The test now has room for one block, as every real cache has.
