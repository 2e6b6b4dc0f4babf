# 3120. The follower keeps nothing but its tables

A scheme's operator and overseer need to trace a payment, see a slow bank and bill. [The follower](../docs/operate/follower.md) copies the verified log into PostgreSQL for that, where their own tools can read it too.

## Decisions

- **A finished payment's row never changes.** Open holds and queued payments are in a small table of their own, and a view joins the two. An update for each acceptance would double the work on the largest table, and leave it to be vacuumed.
- **The follower has no state.** Each write goes on only if `progress` is where it expects, under an advisory lock. A kill, a second follower and a restored backup are then the same case. The timers decide only who writes.
- **A follower ends a frozen one's session.** No timeout of PostgreSQL 15 ends a session whose client has stopped in the middle of a `COPY`.
- **Sums are kept as the rows are written,** so no report but a search reads the payments. Times to answer are counted in buckets, and a percentile is at most a third too high.
- **Balances are anchored to a proof.** Each settlement account is read once, and the changes up to that position are taken off. So they are right after `start_at` and after a gap.
- **A large write is shared among four connections.** Three commit first, and the views hide their rows until `progress` has moved. Two-phase commit would be neater, but is off by default and leaves locks behind a crash.
- **A busy day is cut into slices by its count of rows.** A range of positions would not do, since one entry can have 1,024 transfers.

## Measurements

`bench/follower` fills a localnet, starts a follower on an empty database, and then checks the count and the sum. There were 150 banks and 100,000 accounts, and UETRs were random. PostgreSQL 15 had 1 GB of buffers and synced its commits.
The validators, the follower and the database shared 32 cores with other work, at a load of 40 to 85. The runs had priority over that work, except the first. The build had no link-time optimisation. Each figure is from one run.

| Run of `bench/follower`, with the database 2 ms away | Payments a second |
|---|---|
| 2 million transfers, one connection, no priority | 83,000 |
| The same with four connections, and the follower on four cores | 123,000 |
| The same on any core, with `--unknown-accounts` | 199,000 |
| 1 million holds and their acceptances | 123,000 |
| 400,000 of those with a pacs.008, `--details`, on four cores | 17,500 |
| 1.2 million `slow-holds`, which pass through `waiting` | 68,000 |

These copied the same kind of log with no delay to the database, and did not check the sums:

| Run | One connection | Four | Four, and slices |
|---|---|---|---|
| 3 million transfers | 152,000 | 229,000 | 197,000, in one slice |
| The same with 32 MB of buffers, a quarter of the index | 80,000 | 82,000 | 109,000, in slices of 300,000 |
| 18 million transfers in batches of 100 | | | 184,000, and 161,000 in the worst 10 s |

The second row is why there are slices: with one partition a day, 1 GB of buffers would last five minutes at 100,000 a second.

Beside a running load of 25,000 holds a second, which was all that the localnet took, the tables were at most 0.7 s behind the clock, in samples 3 s apart.

Among 3 million rows the page found a UETR in 4 ms, and gave each summary within 130 ms. A search by amount or status took 0.9 s, the payments of a quiet bank 2.3 s, and an export of all 11 s.

## Left

- Opening details misses 100,000 a second. It is spread over all cores, and by these figures would need 15 of them.
- So do holds that pass through `waiting`, since one connection adds and deletes all those rows. Keeping them in memory for a few writes would save that, but the follower would then have state.
- An account whose opening the follower has not read costs one proved read. That was measured only for 100,000 accounts.
