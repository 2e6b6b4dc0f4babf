# 2740. The index of statements is made of runs, and executes nothing

This replaces the store of [021](021-statements-and-audits.md), and what [370](370-a-damaged-index-is-built-again.md), [416](416-no-feed-while-the-index-lags.md), [517](517-an-index-that-stays-behind.md) and [640](640-a-hole-in-the-index.md) to [644](644-an-index-that-stayed-down.md) built on it.

## The problem

Every run of `bench/main-job --deployed` failed, because the index ended 16 s behind at 30,000 transfers a second. A profile gave it 23 µs a transfer on one thread and 13 in compaction, and 137 bytes for ever.
It executed the log a second time, on a second copy of the state, and wrote every changed word and every row into fjall as a key of its own. Importing 16 million accounts took it 42 s.

## What an index needs

It executed only to learn three things that an entry does not say.

| What | Where it comes from now |
|---|---|
| The balance after each entry | Nowhere. A run stores the change, and a query works back from the balance that the ledger proves |
| Who owns an account | From the block's execution, or else from the state's file. An owner never changes, so a page of any age will do |
| A feed's hashes | From the block's execution, which computes them anyway, or else from the run before |

So a run is a function of its own range of the log. That is what lets one mechanism, filling holes, serve after a crash, an overload, rot, a state sync and an upgrade. A test checks that a run made from the log is byte for byte the one that was made from blocks.

## The options

Only the chosen design was built. The others were rejected on paper, so their figures are estimates.

| Option | Verdict |
|---|---|
| Keep fjall, and feed it postings from the executor | It saves the second execution, but 60% of the thread's time was in writing keys. That leaves about 14 µs and the compaction |
| Store absolute balances | A look-up then needs only the runs of its range. But a hole can be filled only backwards from a state, with a look-up for each account, or forwards from genesis, which is the import again |
| Take balances from the log's effects | A node has no effects for entries that it fetched |
| Hand blocks over on the ordering thread | Cloning a block's entries there costs the busiest thread about 25 ns each. The log lane is about to drop them, so it gives them away |
| A fingerprint of the reference in each account's row | One byte in place of five, but a search then reads the account's whole past. A table by hash is joined with the account's by leapfrogging |
| A manifest of the runs | It is one more file that can rot, and most of the old index's bugs were of that kind. The names say what the runs cover, and each has the log's roots at its ends |
| **Changes in runs, with holes filled from the log** | Chosen |

Two details carry more than their share. A row has the running sum since its run began, so the sum of any range takes two look-ups. And an item has its index in the whole feed, so a reader sees whether a hole has any of its client's items. An account's count of postings shows the same for a statement. So a hole delays only the calls that it has a part of.

## Results

One validator ran with `epochal-lab run --validators 1 --threads 12 --bulk --statements`, a million accounts and Zipf traffic, on a busy Xeon with IFMA. The build had no link-time optimisation. Times are those of the index's threads, from `perf`. Each column is one run.

| | Single transfers | 16 to a request |
|---|---|---|
| Transfers | 2,802,333 | 10,003,984 |
| Settled a second | 115,000 | 927,000 |
| Building runs, µs a transfer | 0.71 | 0.39 |
| Merging them in memory, and filing | 0.49 | 0.26 |
| Merging files | 0.15 | 0.14 |
| **In all** | **1.35** | **0.79** |
| **Bytes a transfer** | **26.8** | **18.9** |
| Entries behind at the end | 0 | 1,368, which is 24 ms |

The machine could not sign and settle a million single transfers a second, so that case is an inference: building is shared among threads, and the one thread that files runs would be half busy.
These logs had merged files once. Each further factor of eight in the log adds one more merge, at about 0.2 µs, and takes a little off the bytes.

Uniform traffic over 16 million accounts **misses the 30 bytes**: it took 34 before any merge of files, since nearly every row then names a new account. Its time was at most 2.0 µs, which includes filing the lists of accounts.
Those lists took 5.7 s and 4 bytes an account, in the background, and no statement or feed waits for them.

`bench/main-job --deployed` passed, with no lag. The machine was too busy for its latencies to mean anything. The outside audit's `damage-index` passed too.

## What did not work at first

- **Filling was serial for batches.** Each thread took 65,536 entries, and waited with its first run for the thread before. Ten million transfers in requests of 16 took 12 s on two cores. The length of a stretch now follows its rows, which has not been timed.
- **An archived run held a descriptor.** With a small bound, a busy node would have run out in weeks, and that would have stopped the log. This was found by reading.
- **fjall could not leave the node.** An old index that saw entries before they were waived is their only record. So 200 lines still read it, for those ranges alone. On a home of 486dc0ef with a waiver, 30 queries gave the same output before and after the upgrade, to old and new programs. 22 of them were served.
- **The founding files are still needed once.** A balance before a lost entry cannot be worked back, so it goes on from the opening balance. They are checked only then, and no longer at each start.

## The archive

Bounding the disk and keeping look-ups cheap pull against each other. A merge needs room for its result, so a bounded disk means runs of bounded size, and then their number grows with the log.
A quiet account's statement would ask the archive about each. So a stub keeps every account's total and every feed's ends, and only runs with rows are asked. With uniform traffic over very many accounts, those totals can be a third of the run.

`keep_index_kib` is off by default, since the index is a sixth of the log and old statements are faster from the disk. It was tested on a folder, and not timed on S3.

## What is left

[2910](2910-a-test-of-the-index-and-the-archive.md) has since added a scrub, and mended the list of accounts.

- Nothing scrubs the runs. Rot is found by a query or a merge, and a large run then takes as long to make again as its part of the log takes to read.
- Holes are filled oldest first, since a feed's hashes need their past. A crash during a long first fill therefore leaves a recent hole until that ends.
- An owner is read from the state's file with no check of the page's hash. A rotten page gives a feed that fails its proof, and the index is then made again. If it hides an account from a list, that list gets `NOT_YET` until `statements/` is deleted.
