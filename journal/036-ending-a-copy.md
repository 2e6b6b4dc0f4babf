# 036. A copy ends as a start does

**Problem.** `handover-12-large` copied at about 50 MB/s on one machine, and its newcomers missed the close. Their logs showed that
the chunks were in after 25 to 30 s. The next 22 to 25 s went on "applying the last changes": scattered writes of most pages, with a
sync for every 8 MiB. By then they were as far behind, and replayed with a cold cache.

**Choice.** The last effects go to one file, `state.trail`, and the ledger is opened by [the redo of a start](035-redo-in-memory.md),
which writes no page and fills the cache as it goes. A crash redoes that file and then the log. A copier now gathers 48 MiB of effects
before it writes any, which is two minutes at 30,000 a second, so a copy of 2 GB never does.

Not chosen: to call the file "no state" until a lap had written the pages. It needs no new file, but a validator would vote for five
minutes on a state that a power loss takes away.

**From nearby.** A copier asked all peers in turn, so in three sites two chunks in three crossed the links that votes use, and took
a long round trip or, on an idle link, several. It now asks its own site first. A peer that refuses, lies or is no quicker than a far
one loses that favour, so near liars cannot keep it from the rest. A replay asks the nearest of twelve peers, where it took the
nearest of three. Chunks that wait for the disk no longer count against those that may be on the wire. These were not timed apart.

**Measured** on a 32-core EPYC without IFMA, alternately with 361339e. Cells give each of three runs, and the slowest newcomer.

| `handover-12-large`: 2 GB, 10,000 a second | Before | After (with one thread, and a first lap of a minute) |
|---|---|---|
| Copy, s | 47, 52, 51 (the first newcomer) | 28, 21, 27 |
| Copy, MB/s | 44, 40, 41 | 75, 96, 75 |
| Seated by the close, of 3 | 0, 0, 0 | 3, 3, 3 |
| Worst 10 s p99, ms | 159, 143, 125 | 316, 166, 141 |

| 21 validators 80 ms apart, 3 join: 1 GB, 15,000 a second | Before | After |
|---|---|---|
| Copy, MB/s | 59, 41, 45 | 113, 40, 108 |
| From its start until it answered clients, s | 26, 29, 27 | 11, 27, 11 |
| Of which replay, s (the first newcomer) | 7.1, 3.2, 3.5 | 0.3, 0.2, 0.2 |
| Worst 10 s p99, ms | 878, 653, 1,852 | 843, 3,526, 789 |
| How long the machine waited for its host's processors, s | 300, 36, 273 | 158, 784, 381 |

**The waits are not shown to be unchanged.** In the first table they are longer in each pair, though only the later runs changed the
committee at all, and the 316 came with a pause of 311 ms at that close. In the second they follow the host's load. The run of 3,526
was starved, and its copy slowed to a fifth, as it should.

**What is left** of the first table is the disk. It took about 400 MB/s in all, of which the twelve logs used 145.

**Wrong guess.** That the copy was giving way to votes. Its pace, which it now logs, stayed at 100% on that machine.

**Not measured.** 150 validators on separate machines; and TCP's slow start, which the lab's delays do not have.
