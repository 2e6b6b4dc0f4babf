# 1131. A slow disk costs latency, and not throughput

**Problem.** With syncs of 200 ms on 40% of the stake, seven validators settled 230 of 2,000 transfers a second for 13 s. With syncs of a second they stalled for 13 s. The simulator has the lab's event `slow-syncs` now, and
showed the same. There were three causes.

1. A long round was taken for a want of processors, so blocks shrank and fewer were in flight. The steady beat's change mends that: each validator tells its leaders how long its syncs take.
2. The timeouts excused a round of one second at most, and only at a node that was slow itself. So the quick nodes timed out most leaders before their second QC.
3. A vote synced the log and then the signing record, one after the other.

These are single runs of the simulator: seven validators at 2,000 a second, with 50 s of slow syncs and a handover in the middle. Each row adds one change. Times are in seconds.

| | 200 ms: p50 | Longest wait | Timeouts | 1 s: p50 | Longest wait | Longest gap | Timeouts |
|---|---|---|---|---|---|---|---|
| Before | 1.9 | 24.3 | 56 | 14.9 | 49.4 | 11.0 | 49 |
| A slow disk counts as distance | 1.2 | 3.2 | 35 | 9.3 | 18.9 | 10.0 | 42 |
| No wait for a QC is shorter than four syncs of the quickest quorum | 1.2 | 4.2 | 7 | 6.7 | 12.1 | 8.0 | 7 |
| The two syncs run side by side | 0.64 | 2.2 | 7 | 4.5 | 16.2 | 8.0 | 14 |

**On real processes** (one run, on a busy machine) the full rate was kept. With 200 ms, transfers waited 0.6 to 1.2 s, and 2.7 s in a handover. With one second they waited 3 to 7 s, and 10.1 s in a handover, whose pause was 6 s.

**The timeout** follows what the quickest quorum that is present says of itself. Byzantine validators can raise that only while the quorum needs them, and they could then stop the log anyway. It falls as soon as a quicker quorum is present.

**The overlap** lets a record reach its disk before the blocks that it speaks of. That could happen already, since the cosigner's copy is written at the same time and a node starts from the later of the two. No signature leaves until both syncs
have ended. A batch that adds or erases a key keeps the old order. The simulator has one thread, and writes the record first, so its crashes meet the new case. The cost is one short-lived thread for each vote.

**What is left** is the handover. A keyring, a checkpoint and the end of a segment each take syncs of a file and of its folder, on the lane that votes use. With syncs of a second that can fail a view, which is the 16.2 s above.

**A test was changed.** `a_node_that_is_too_far_behind_for_a_replay_syncs_the_state_and_backfills` put its laggard 10,000 entries beyond the limit. The first certificate that the laggard hears of can be a term old, which is 12,500 entries, and with
the new timing it was. The laggard is now 20,000 beyond, and the assertions are the same.
