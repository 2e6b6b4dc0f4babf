# 074. Parts that own their state

**Problem.** `Replica` was one struct, cut into small files that all reached into it. The next changes were to rebuild the
mempool, execution and ordering at the same time, and none could be changed or tested without the rest. The end of an epoch was a list
of fields to reset by hand, and it compiled if one was forgotten. The words were private too: neither the code nor the documents said
Byzantine, mempool or state sync.

**Options.** Only the third was built, so the others have arguments and no numbers.

| Option | Verdict |
|---|---|
| Move the methods into one file, and change nothing else | It ends the cycles on paper. Any method could still write any field |
| An actor for each part, with a queue between each two | The order of their messages becomes a new source of bugs, and behaviour changes, so nothing could show that the move was faithful |
| **Parts with private state, and one router that calls them**, as in etcd's raft and quinn | The compiler enforces the boundaries, and every action can stay the same |

**Choice** (2ddb5c3). A part takes `&Context`, the `Outbox` and its own inputs, and holds no other part. What ends with an epoch is one
value, `EpochState`, which is replaced whole. `Mode` replaces three options that could disagree.

**What was measured.** The first column comes from text searches, so its counts are lower bounds.

| | At ce2520c | After |
|---|---|---|
| Files with `impl Replica` | 24, all in one cycle of calls | 1 |
| Their methods | 200 | about 110 |
| Their lines | 2,908 | 1,766 |
| Fields that other files can write | 27 of 28 | none |
| Cycles excused by the repository's test | all of them | none |

`epochal-sim digest` hashes every action of every replica, over encoded bytes. **The digests of seeds 0 to 1,999 were equal before and
after 2ddb5c3.** That covers only what those seeds reach, with at most ten founders, and says nothing of speed.

**Speed.** The lab ran 2ddb5c3 and its parent alternately, three times each, on an otherwise idle 32-core AMD EPYC without IFMA and with 32 MB of
state. The events are a join and a leave at 2 s, and a close at 8 s. Every run passed the checker.

```
epochal-lab run --out DIR --validators 10 --rate 10000 --seconds 15 --round-trip-ms 40 --seed 1 --events FILE
epochal-lab run --out DIR --validators 4 --rate 170000 --seconds 6 --seed 1
```

| | Before, 8610afc | After, 2ddb5c3 |
|---|---|---|
| Handover: p50, ms | 165, 167, 163 | 166, 164, 163 |
| p99 in the worst window, ms | 279, 284, 266 | 325, 278, 293 |
| Longest gap in the handover, ms | 129, 184, 164 | 209, 192, 204 |
| CPU for each transfer and validator, µs | 98, 99, 94 | 98, 97, 96 |
| Overload: settled a second | 97,700, 130,600, 137,400 | 121,400, 136,800, 125,900 |
| p99 in the worst window, s | 8.8, 6.4, 6.5 | 8.0, 5.6, 7.6 |
| CPU for each transfer and validator, µs | 29.4, 26.8, 26.4 | 27.7, 25.8, 27.3 |

The ranges overlap in every row but one. The longest gap in the handover was longer in all three runs after the split, by about 40 ms at
the median, which is one round trip. It is the largest of many gaps in a single handover, and varied by 55 ms among the runs before, so three runs cannot
tell that from chance. The overload's rate followed the time that the machine's processors waited for their host, and in its first run the generator fell behind.

**Tests of single parts.** The roll call, the handover, evidence, checkpoints, startup, the peer table, pending blocks and fetching had run only
inside whole replicas. With the outbox, the watermarks and the mode, they now have 73 tests on one fixture. To check those, 101 rules were broken, one at
a time. Each break failed a test of its own part, and each test failed for some break. The tests found no bug in the parts. The author of the
tests also chose the breaks, so this shows that the tests can fail, and not that they are complete. The mempool's admission and forwarder, reads,
balances, backfill and participation got 21 more later. With one rule broken for each, in a single build, all 21 failed.

**What is left.** `replica.rs` is still about 1,750 lines of routing, over three times the size that we want of a file. Some of it decides as well
as routes: when to replay, the order of a header's checks, and what to do with a page of checkpoints. Those run only in whole replicas, in the simulator.
The wiring between parts is now in one place, but there is no less of it. A few names that users see keep the old words, such as the role
`copying` and the setting `term_ms`, because changing them would break configurations and scripts.
