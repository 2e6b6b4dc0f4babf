# 1110. The executor's serial time

**Status.** In effect, but for d1100dc2 and 19d350e8, which gained nothing. The work waited until S55, S56 and H49 were fixed, so the commits named
below are the originals, under a merge that takes none of their changes. [Journal 1220](1220-the-ledger-near-its-floor.md) takes the next steps.

**Problem.** The executor's own thread bounds a validator on any number of cores. With 64 million accounts it took 2.2 µs for a transfer on a
quiet machine, and the aim is 0.5. A profile showed that most of this was waiting for memory. `extend_feeds` read every account a second time
to learn its owner, which was 29% of the serial time. Finding pages' slots took another quarter.

## The roofline

These are computed from earlier measurements of the parts, for uniform accounts in blocks of 20,000.

| For each transfer | | µs |
|---|---|---|
| Serial: the bare rules on an array | Two cold records | 0.1 to 0.2 |
| Shared: hashes in SIMD lanes | About 43 compressions at 8 ns: 16 for leaves, 14 within pages, 9 above them, 4 for the log | 0.35 |
| Shared: hashes one at a time | 5 at 83 ns: two feed items, two links and the entry's last block | 0.42 |

So the floor is about 1 µs in all, of which a fifth is serial.

## How it was measured

`transfer_cost ACCOUNTS zipf|uniform 1 BLOCK` ran 600,000 transfers on one pinned core of an EPYC, with the builds in turn. The machine's load was
120 to 220 on 32 cores, so the old code took 2.8 to 3.0 µs where it had taken 2.2, and **a difference under 0.2 µs is noise**. The figures are
processor time. To tell serial time from shared, a temporary patch renamed the thread within `parallel::map`, `join` and `sort_by_key` whenever
they could have shared their work, and `perf` counted samples by name. Waking other threads is therefore not counted.

There are no counts of cycles or instructions. The machine has no hardware counters, and under Valgrind 3.19 the benchmark crashes in rustix's
search for the vDSO. Most cells lack their third run, because the work was stopped.

## What each change gains

µs for a transfer, with 64 million uniform accounts and blocks of 20,000. Each row adds one change to the row above. Every run is listed.

| Change | Commit | Serial | In all |
|---|---|---|---|
| Before | 930e7fe9 | 2.76, 3.00, 3.11 | 5.00, 5.26, 5.40 |
| Note the owner when posting | 8d5b619d | 2.45 | 4.73 |
| A flat table of hints from page to slot, a slot in one cache line, and prefetches of both | dedb45e6 | 1.53 | 4.03 |
| Keep the page hashes just made | e4b7c093 | 1.19, 1.33 | 3.50, 3.77 |
| Dirty pages in a sparse bitmap | a0cc0733 | 0.88, 1.10 | 2.96, 3.26 |
| Reserve the undo log and the postings | d1100dc2 | 0.98, 1.05, 1.15 | 3.08, 3.21, 3.39 |
| Read a feed with one look-up, and compare it on the hashing threads | c84c42ea | **0.83, 0.93** | **2.85, 3.01** |

- Reserving shows no gain. Drop it unless a quiet machine finds one.
- The bitmap's gain is overstated. In so short a run most writes are a page's first, and in a long one few are.
- The last change matters most in small blocks. With a million uniform accounts and blocks of 2,000 it took the serial time from 1.01, 1.08, 1.14
  to 0.82, 0.83, 0.86.
- Only the last row's build also mends a wrong hint when it finds the page.

| Accounts, block | Serial before | After | In all before | After |
|---|---|---|---|---|
| 1M uniform, 2,000 | 1.49, 1.58, 1.59 | 0.82, 0.83, 0.86 | 3.48, 3.62, 3.63 | 2.68, 2.75, 2.77 |
| 1M Zipf, 2,000 | 1.45, 1.45, 1.47 | 0.65, 0.73, 0.76 | 3.20, 3.21, 3.26 | 2.20, 2.38, 2.40 |
| 64M Zipf, 2,000 | 3.06, 3.57 | 1.00, 1.40 | 5.37, 6.13 | 2.81, 3.60 |
| 64M Zipf, 20,000 | 2.14, 2.32, 2.98 | 0.73, 0.85 | 3.91, 4.16, 5.05 | 2.50, 2.59 |

**The aim of 0.5 is missed.** The serial time fell to about a third with 64 million accounts, and to a half with one million.

## Why these designs

- **Hints, and not a second index.** A flat table over all pages would grow with the state, and any client can have an empty page loaded by asking for
  a proof. The hints take 4 to 8 bytes for each cached page. A hint is checked against its slot, and the hash table still decides.
- **Postings are a second account of what an entry names**, beside `Entry::movements`, which clients use. Every build with assertions compares the two
  for every entry, so the rules' tests and the simulator check each operation. `accounts::restore` forgets the postings that it undoes. Expired holds
  are now given back one by one, each just before its entry.

## What failed

**Prefetching a few transfers ahead (19d350e8).** The guess was that a burst of 512 prefetches stalls, and that spreading them among the transfers would
hide them behind the rules. The serial time rose to 1.41 (one run) from 0.98 to 1.15, with a third of it in the loop that prefetches. Probably each waits for its
own walk of the page tables, and only a burst overlaps the walks.

## What was checked

Each workload ended at the same ledger head in every build. The ledger's 220 tests pass, with the test vectors unchanged. The simulator's digests for
seeds 0 to 199 are equal before and after, over 1,866,418 actions.

Not run: a state that outgrows its cache (`large_state`), where a miss now also reads a hint and a slot; more than one hashing thread, for speed; whole
nodes; the other crates' tests; the planted bugs, beyond seeing that they fit the code; and Clippy on the last two changes.

## What to do next

1. Measure again on a quiet machine, and run `large_state`.
2. **Huge pages for the frames alone.** `State::prefetch` is the largest serial item, at 18%. For the whole allocator they would undo
   [journal 043](043-the-allocator.md), so the frames need an arena of their own.
3. **Copying**, 10% of the serial time. Its callers were not traced. `Level::update` joins its parts' results at every level, so give each thread a subtree.
4. **Hash the feeds' links in lanes**, one item of each feed in a round, and encode an item without allocating. That is about 0.2 µs of shared time, and needs a
   change to `List::push`. Items cannot share lanes, because `blake3` takes only whole blocks there.
5. Decode requests on the threads that verify them, and hash one block while the next runs.
