# 3001. Every validator ended its segment at the same moment

## The problem

In all four calm runs of [150 validators](3000-where-the-time-goes.md), the p99 of single seconds rose from about 500 ms to 950 or more around second 12, and again every 14 s. One of those runs had no join and no other event.

14 s is what 30,000 transfers a second take to fill a segment of 64 MiB. All validators hold the same blocks, so all ended a segment within a few milliseconds of one another. Each then indexed it, checked it, encoded its parity and wrote it to its archive.
That is about a second of processor time and 64 MiB of writing. A quorum can do without a few validators that are busy, and not without all of them. We did not separate the processors' part from the disks'.

## The options

- **A lower priority** for that work helps only against the node's own threads. The hosts were half idle, and what was short was the machine beneath them.
- **A slower pace** would also slow an archive that has to keep up with 500,000 a second.
- **A stagger** costs nothing. Segments are each node's own, so nothing needs them to end together.

## What was built

A node draws a length at each start, by which its first segment is shorter. The later ones then end at moments of its own. A close ends a segment everywhere, so the segment after it is shortened again.

That leaves the close itself, which is the main job's worst moment. So an archive that has been resting waits for a random time before it begins: up to 25 µs for each entry, and no longer than 10 s or than it had rested.

## What it gained

These are the p99s of single seconds, from second 9 to 16 of a calm load of 30,000 among 150 validators on 60 machines. Each row is one run, on other machines.

| Build | Median host's steal | | | | | | | | |
|---|---|---|---|---|---|---|---|---|---|
| 2f0f3bd6 | 8% | 507 | 593 | 1,067 | 975 | 1,080 | 698 | 602 | 635 |
| 050230d0 | 12% | 401 | 439 | 639 | 773 | 939 | 758 | 564 | 664 |
| c69363ab, staggered | 9% | 422 | 402 | 377 | 348 | 390 | 455 | 380 | 363 |

The peaks are gone, and the worst window of those 45 s was 462 ms. **The stagger was not timed alone:** the same build has the executor's pipeline, a cheaper check in the archive, and a scrub that reads a new segment once and not 16 times. The last two shrink the same burst.
The first two rows also had newcomers starting at second 10.

**What it costs.** A segment reaches the archive up to 10 s later, and the lab's `archive_lag_ms` shows that.
