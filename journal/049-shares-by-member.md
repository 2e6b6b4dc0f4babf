# 049. Shared resources are divided by member, in bytes

**Problem.** A node serves blocks, history and state, queues requests as leader, and keeps messages of the next epoch. Each had its
own rule for sharing. All counted node keys, of which a member has nine, and all counted requests, which differ in cost by a factor of
hundreds. In attack tests on ce2520c, observers kept a third of 150 seats from fetching one block for 55 s and slowed a state sync
58-fold. One peer with large requests took 99.7% of a leader's blocks, and four keys filled its whole queue.

## One scheduler

All five now use the deficit round robin of `crates/flow`. It replaces the block counter, the four reads for each key, the state
server's sixteen places, the leader's turns and ages, and the first-come memory for early messages.

- **Costs are charged afterwards**, since a disk read's is not known before. A flow keeps its debt while idle. Otherwise a member that
  sent expensive requests one at a time would never pay. A read of history is charged its bytes or its time, whichever is dearer.
- **Each node visits members in an order of its own.** When all ask at once nobody has debt yet, and in one common order the same
  members would come first at every server.
- **Memory goes by longest queue drop.** A fixed reservation would give one of 150 seats about 200 KB of the leader's queue once a
  flood held the rest. This way it can claim its share among those that are busy. The reservation was not built.

## The weights

| Option | State sync of 13 MB from 8 servers, with one member crowding (93 ms alone) |
|---|---|
| By node key, as before | 4.78 s |
| Three quarters by stake, and one quarter equally among all members (3ed4bcf) | 1.38 s |
| **Seats by stake with a fixed eighth; members without a seat divide a further eighth, up to a mean seat each** | 0.59 s |

These are from `crowding.rs` in the simulator's scenarios. **Wrong guess:** that one rule for all members would do. It left a newcomer,
who needs state sync most, a quarter of a seat. The cap keeps a member without a seat from outweighing validators at the leader.
Members that have left still count, so many of them dilute a newcomer's weight.

## Ages are gone from the leader

[Journal 039](039-overload-by-age.md) gave half of each block to the four peers that claimed the longest waits, and four Byzantine peers
could take all of that half. Against four floods with false ages an honest peer had a tenth of the blocks, and now has a fifth. One that
has truly waited longest had 23.5%, and now has the same fifth. A member may still use all that others leave idle. Whether the largest
clients again wait longest in a general overload was not measured. If they do, the leader should weight a member by how long it has
itself seen it backlogged.

The leader also leaves out whatever its ledger would skip, where it used to leave out only used sequences. That reads one more record
for each request. Without that read, the queue itself is no slower. These are nanoseconds for each request, from push to payload, with 150
peers and 30,000 requests waiting, as the best of 60 in three alternate runs on a busy machine:

| Before | After |
|---|---|
| 733, 1,141, 987 | 665, 908, 1,064 |

## Thresholds count stake

The round trip that sets timeouts is now the one within which two thirds of the stake lies, the node's own included. Relays are drawn by
stake. A relay carries one stripe whatever its stake, so when all are wanted, the smallest seats are thinned until a third of the
candidates' stake can expect at most half of the places. With 120 seats of 1 and 30 of 9, the small ones were four fifths of the
relays, and are now under half, or under a third of the first twelve. Half is still enough to spoil the stripes, and the block must then be
fetched. Giving large seats several stripes would mend that, but would multiply what they send.

## On real processes

`bench/liars/run OUT stuff crowd`: 20 validators, 2,000 transfers a second, a quarter of the stake lying, and a handover with a join. One
run each, on 32 cores that other work kept at a load of 40 to 110, so the latencies say only that the bound of 5 s held.

| Lie | p50, ms | Longest, ms | |
|---|---|---|---|
| `stuff` | 380 | 2,746 | |
| `crowd` | 36 | 498 | 56 observers, each connected to 19 validators. Each validator sent 85 MB/s, and the newcomer was ready in 0.5 s |
| `crowd`, without observers | 515 | 4,798 | At the highest load. The observers had failed to start, which now fails a run |

A crowd can make every server work at its rate limits, 96 MiB/s in all, which cost about a core for each validator here.
