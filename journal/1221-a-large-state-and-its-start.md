# 1221. A state of 40 GB, and the start of 400 GB

**Problem.** The largest state that had been run was 16 GB, and the restart of 400 GB was projected at two to three minutes. The aim is 30 s.

## 40 GB in 4 GB of memory

`large_state` ran alone on a 32-core EPYC, with a cache of 1,536 MiB and 8 threads for a start. 1b93e7e4 founded the state, and 200 s of transfers aged it. The two builds
then took turns on it, each for 8 s after 8 s of filling its cache. So each opened what the other had left, and every start had a little more to redo.

| | Uniform, a second | Zipf | Start, s |
|---|---|---|---|
| 1b93e7e4 | 51,000; 43,725; 47,025 | 69,600; 73,200; 68,625 | 9.4, 9.7; 12.8, 13.1; 14.6, 14.9 |
| 47bc55e3, before a rebase | 51,075; 57,600; 51,675 | 84,075; 78,225; 81,975 | 6.1, 6.9; 7.3, 8.1; 8.7, 8.5 |

**Reading pages bounds it.** A uniform transfer takes 1.92 reads, which makes 100,000 to 110,000 a second, on a kind of disk that does 130,000 with no writes.
Zipf makes 80,000 beside 250 MB/s of writes. The executor's work is a tenth of the 19 µs between two transfers. The host counted 270 to 290 s of processor time for each of
the new build's runs, and 214 to 223 for the old one's. A seventh more transfers explain half of that, and the rest was not traced.

## What a start spent its time on

The projection had counted 20 bytes of effects for a transfer. Since feeds came, a transfer in a small block has about 90, so a write-back pass of 400 GB is 12 GB of effects.
A start reads no account's page, so `restart_cost` makes all that it does read, at any size, beside a sparse file of pages.

| Cost | Now |
|---|---|
| Each batch of effects was merged into the encoded groups, so a group was encoded dozens of times | Words gather in buckets that double, and a group is encoded once |
| Feeds are two thirds of the words and lie in one or two bands, so one thread sorted them | Each thread reads its share newest first, and drops the words that it has just seen |
| The thread that read the log also checked every varint | Threads share a segment's commits, and a varint is read eight bytes at once |
| A commit's length was guessed at 16 bytes an entry, so most of it was not prefetched | Its header is read first |
| The tree was built by updates with undo logs, on one thread | Threads fill whole tiles |
| The hash journal took 8 KB for each chunk that it named, which is 3 GB | It takes memory for each hash |

These were not timed apart. Our first reader of varints was not inlined, and took 37% of a start.

`restart_cost` leaves twice as many words dirty as a real start does. It ran in turn on one state, with an empty page cache, on a machine whose load was 30 to 95 on 32 cores.

| Seconds | 1b93e7e4 | After |
|---|---|---|
| 40 GB, 4 threads, at 47bc55e3 | 11.7, 12.5, 14.1 | 8.2, 7.7, 7.6 |
| 100 GB, 16 threads, at 8f6ce08e | 34.4, 25.5, 26.7 | 24.1, 26.9, 25.3 |

**The aim of 30 s is missed.** These and the real starts above project to 60 to 110 s for 400 GB, which was not run. With 16 threads there is no clear gain by the clock. User time fell
from 80, 91 and 89 s to 50, 60 and 68, but system time rose from about 17 s to 38, 57 and 61. Profiles with four threads point to the allocator's one lock, to pages that it gives back, and to
clearing huge pages. We had guessed that encoding was nearly all of a start. Next, run `restart_cost` at 400 GB on a quiet machine, and give each band one buffer in place of a vector for each chunk.

**Not built: saving the dirty words.** A copy of each band's words, eight times in a pass, would cut the 12 GB to about 4 and spare the sorting, for some 8% more writes. But no root covers
those words until their page is read, so a stale copy would show only later, as damage. A start of 400 GB reads about 16 GB, so under 600 MB/s the aim needs it. No format has changed.
