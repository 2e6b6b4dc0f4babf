# 103. A slow node stays on its blocks

**Problem.** With 150 validators at 100,000 a second, the median was under a second and the longest latency 25 s. And when a quorum came to need
validators that ran for a sixth of the time, receipts stopped for 3 to 6 s. [Journal 078](078-slow-validators.md) had put that down to capacity.

A trace of a slow validator showed something else. It saw every header within 300 ms, and held every block, and yet it spent most of its time
replaying entries from its peers. The rule was to replay if it was over 32 blocks behind and *any* block was missing. But a commit certificate comes
on one link and its block's shards on others, so the newest block is nearly always missing. Each replay threw away the blocks in hand, took 1 to 3 s,
and ended as far behind as it began. Meanwhile the node neither voted nor answered.

| Option | |
|---|---|
| A larger `far_blocks` | The same loop, with longer waits |
| The leader slows down for laggards | Byzantine validators could slow everyone. Not built |
| Skip the signatures of every committed block | The least lag. But a healthy node that was a moment late would then often not check, and every validator should |
| **Replay only for a missing block that is that old. Take blocks that old on their QCs** | No more trust than the replay that it replaces, at the same distance, and nothing to fetch |

Only eight blocks are with the workers at once, or the choice would be made before the node had fallen behind.

Two more causes showed once that one was gone.

- A node that lags hears of a new view on the leader's link, which carries little, while the old view's shards are still queued on the relays' links.
  It dropped those as stale. It now keeps one block for each recent height that it has missed. Such a block costs no signature checks and no
  disk until a QC vouches for it, so a past leader gains nothing by sending them.
- The node's window was what it had seen placed in the last 0.7 s. Two seconds behind, it saw each request placed two seconds late, so the window
  shrank to its floor, and its clients waited five times as long as it lagged. The node now measures its lag, and adds that.

At full scale and 100,000 a second, one run with the first change alone had no replay on any validator, and a longest latency of 11.6 s. Five of the
36 machines were 92 to 96% busy, and their validators executed up to 3.8 s late. [The performance page of the time](performance-history.md#at-d881327-and-its-neighbours) has the final figures.

**Left.** A client of such a node waits at least as long as the node lags, and the SDK does not leave a validator that is slow but steady. Refusing
calls while lagging would move it, but would starve a client that has no other validator.
