# 113. Long terms under load

**Problem.** [Short terms](090-short-terms.md) were measured where processors were plentiful. With every validator on one 32-core EPYC without IFMA, they
cost a third to two thirds of the throughput. These are three alternating runs of 6 s, in thousands of transfers settled a second:

| Validators, and rate offered | ce2520c | 1363a01 | The same with `term_ms = 1400` |
|---|---|---|---|
| 4 at 260,000 | 128, 140, 142 | 101, 96, 105 | 131, 128, 130 |
| 16 at 80,000 | 68, 70, 69 | 60, 58, 62 | 64, 62, 65 |
| 50 at 25,000 | 23.9, 25.1, 24.9 | 15.4, 19.6, 18.7 | not run |
| 150 at 10,000 | 6.9, 8.1, 8.4 | 2.6, 3.0, 3.3 | 6.2, 5.0, 7.2 |

## Four causes

A log of each proposal and each timeout, with 150 validators, showed them.

1. **Terms were too short to learn that they were too short.** A round was timed from a block to the header that carried its QC. With two or three blocks in
   a term no header did, so the term counted as idle, and the next was as short. Such a term is now timed by the node's own clock.
2. **Honest leaders were timed out as the load began.** A round took 400 ms while the grace was still that of an idle network. The time that they had overstayed then
   came out of the next term, which left none. A validator now adds four times its own longest recent wait for a processor to the grace.
3. **Waiting for slow checks made every leader overstay.** After [110](110-what-assumed-a-long-term.md) a leader stayed until each member had had a turn in its queue. With 150
   members and blocks that failed views had shrunk, that took longer than a turn. Every view failed, blocks shrank again, and 1,000 to 2,000 a second settled.
4. **Even an orderly change wastes work.** With four validators a round is short, so terms stayed at 250 ms. Each leader discarded up to four blocks of checked requests, and
   the next began with none.

The waits in the third were themselves patches for the fourth, and had been mended twice.

## Options

| Terms are long while | |
|---|---|
| Always, as at ce2520c | Censoring leaders cost twice as much, at any load |
| Payloads are large | Built, at 02ae54b. All read the same headers. But blocks are small after failed views, and under a flood of forgeries, which is when it matters. With 150 validators 2,100 a second settled, though the third cause was then still present |
| The node itself is short of processors | A slow leader would take a term that quick voters do not allow it. So that is used only for what a validator allows |
| Headers say so | The best agreement, but a header is part of evidence, and so of every SDK's formats |
| **Most recent leaders report a backlog** | Chosen. One small message, in terms that have a backlog |

A report cannot be checked, and need not reach everyone. So a validator takes long terms at five reports in nine terms, and allows them at four. This replaces the
waits for slow checks of 107 and 110, with their two constants and their record of which members had been served. The scenarios of both pass unchanged.

**What it costs.** A member that floods the leaders keeps terms long, and a censor's turn is then what it was at ce2520c. A sudden load still meets five short terms.

**Result.** Three alternating runs of 8 s, after 4 s of warming up, on a 32-core EPYC without IFMA. The figures include the two changes below.

| Validators, and rate offered | ce2520c | b662b0e |
|---|---|---|
| 4 at 180,000 | 134, 142, 136 | 125, 124, 126 |
| 16 at 80,000 | 67, 72, 72 | 70, 70, 69 |
| 50 at 25,000 | 24.2, 24.5, 24.7 | 25.8, 24.6, 24.9 |
| 150 at 9,000 | 8.3, 8.7, 8.8 | 8.0, 7.6, 8.2 |

## Full blocks waited for a QC

Between sites a leader proposes at twice its pace unless a QC has just come, so that a block carries that QC at once. That applied to full blocks too, and left two thirds of
the window unused. Fifty validators on twelve machines, 80 ms apart, were offered 100,000 a second. In two pairs of runs they settled 87,000 and 88,000 with that wait, and 96,000 and
97,000 without it. Terms of 1.4 s then gave 99,000, in one run.

## What was left of the gap

With terms mended, 50 validators on 16 cores without IFMA still took 15% more processor time than at ce2520c, which near saturation doubles the p99. Over half of that was in the
API's threads, which woke for each message and each heartbeat. [086](086-resting-the-api-threads.md) rests them only when messages come fast, and here each node had few. They now also rest for half of the workers'
mean wait for a processor, much as at ce2520c. These are three alternating runs at 12,000 a second:

| Rest | Cores in the API's threads | p99, ms |
|---|---|---|
| ce2520c | 0.7 | 507, 367, 571 |
| By messages alone | 1.5 to 1.8 | 1,302, 697, 1,438 |
| **Also half of the wait** | 0.9 | 662, 890, 796 |
| Also one and a half times the wait | 0.7 | 681, 1,006, 881 |

The rest of the gap is the library's batch verifier, which takes about a sixth longer than the hand-written one that it replaced. Processors with IFMA do not use it.

## Wrong guesses

- That hashing threads, the smaller first window or the SDK had cost the four validators their rate. None was shown to.
- That short terms cost a sixth of the capacity between sites. The simulator said so, but its cache of 64 MiB let a block change only 4,600 pages, and it was that which held blocks to 1,750
  transfers. With `--cache-mib 1024`, 16 validators kept up with 110,000 a second under either term. The default is as it was, since the scenarios' limits were set with it. With the larger cache,
  `the_requests_that_miss_a_close_…` would read 550 ms against its limit of 520.

