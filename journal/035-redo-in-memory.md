# 035. Redo into the cache, and read only the commits

**Problem.** `bench/large/restart` failed. After a lap at 30,000 transfers a second, four validators with 2 GB each took 16.6 s to
give receipts again. Each read 1.6 GB of log for the tenth of it that is effects, rewrote nearly every page, and then read and
hashed them all a second time to fill its cache.

**Options.**

| | |
|---|---|
| **Leave the redone pages dirty in the cache, and find the commits by the index** | A start reads 2.2 GB and writes no page |
| A shorter lap | Not built. A minute touches nearly every page (journal 010), so there would be as many to read, and five times the wear |
| Log each changed page's hash, and read no page at a start | Not built. It adds 64 bytes to a transfer's 211, on the voting path, and the cache would still have to be filled |

One validator's start, until it listens, on the data of such a run. Cold page cache, six cores of a busy Xeon, single runs:

| | Seconds |
|---|---|
| Dirty pages and commits alone, with effects dealt into a `BTreeMap` | 4.4 |
| Dealt into a hash map | 3.9 |
| **And six threads to read and hash the pages** | 2.3 |

Four at once on that data took up to 10.7 s before, with the cache still to fill, and up to 6.3 s at 91205a4.

With the script itself, on a quiet 32-core EPYC, **receipts resumed after 4.8 s** at 91205a4, and after 4.6 s just before it.
Squeezed onto six busy cores with the clients, they took 9.2 s, and 13.5 s with the first of those three builds. Four starts read
8.8 GB from the one disk, which is now the limit.

**Why it is safe.** A start that writes no page also moves no mark. The file and the log are as the crash left them, so the next
crash, however soon, is the same case. The pages are marked as dirty since the old mark, which therefore moves only once a lap has
written them all. The root is checked before anything is believed, and if it is wrong the old way is tried: write, then hash again.
A redo of up to 2,048 pages is still written at once. So is one that does not fit the cache, or has over 512 MiB of effects, so that
a node which keeps crashing does not get ever slower.

**A deferred state** spent over half of its start inserting pending words into trees. They are now sorted, and the trees built whole.
On the same data with a cache of 256 MiB, a start went from 17.2 s to 4.4.

**`epochal verify`** held every effect of the redo. It now holds 256 MiB, and reads the log again for the pages that did not fit.

**Wrong guess.** That the first lap after a start should take one minute, to get the redo short again. A second lap of effects adds
only their reading to a start, since the pages are the same, and the hurry would fall on a disk that votes need. It was taken out.

**Open.** A start is not within 10 s at 400 GB: [sizing.md](../docs/operate/sizing.md) projects two minutes. Most of that is hashing the pages
that were dirty, whose hashes were not yet saved. To save them more often would rewrite a 3 GB file in scattered blocks, so it needs
a log of hashes; and the tree would have to be built on many threads. Neither is built.

In both runs on the EPYC the whole run's p99 was 3.5 s or more, though the outage accounts for under 1% of the transfers. On the
Xeon it was about 0.5 s. What else held them up there is not known.
