# 1273. The local steps of a round, and what still fails at 1,000 seats

**Problem.** The main job's median was 380 ms on real machines, against 160 for its four long hops. All figures here are simulated, one run each, at twice the table's costs. A trace of real processes on a shared machine showed only its load.

## Where a block's time goes

Mean ms from the proposal, at validators in other sites than the leader's, with 150 seats:

| Published | Header seen | Rebuilt | Checked | Executed | Voted | Confirmed | Committed |
|---|---|---|---|---|---|---|---|
| 2 | 50 | 51 | 53 | 54 | 56 | 87 | 138 |

Three long hops are 120 of that. The transfer's median was 215, so more is lost before the proposal than after it. We took each suspect away in turn, with 60 seats at 8,000 a second and 30 µs for a message:

| | p50 | p99 | |
|---|---|---|---|
| As it was | 216 | 315 | |
| Terms of 5 s | 194 | 292 | A censor would hold transfers that long |
| BLS costs nothing | 203 | 297 | Most of this is four pairings in a row, which no thread can overlap |
| Requests do not wait to share a packet with a vote | 209 | 307 | Not taken: it adds to the leader's packets |
| Syncs cost nothing | 214 | 309 | |

## Changes

**The leader's peer thread was the first to fill.** With a steady beat of 14 ms the median jumped to 257, and headers were seen after 73 ms, not 47. We first blamed the window. But the leader read two votes and a batch from every seat for each block.
Confirmations are never needed, so in a large committee they now go only to collectors, and the leader sends no QC to a site with a collector while later blocks are under way. That gives 208, and 207 against 211 at the default beat.

**Pairings on workers** took the ordering thread from 29% to 11% busy, and the median only from 211 to 210, with either of two seeds. A QC then waits behind any job that has begun, and we did not try it with full workers. It is `qcs_on_workers`, and off.
Sending a QC before verifying it would save two pairings, but any voter could then make a collector send a false one. We did not build that.

**The roll call.** At four answers to a block, 150 took 1.1 s, and seats took the queue for censorship and listed their answers with everyone. Proofs of possession are now verified together: 1.2 ms for one, 3.0 for four and 5.3 for eight,
with real curves. A block takes eight, as validity already allowed, and the waits grow with the committee. The roll call takes 0.6 s, and nothing is listed. The close's own p99 did not improve: 388 ms before and 423 after.
A TC's signatures are verified as a batch too, which we did not time.

## At 1,000 seats

Five regions, one core each, 300 transfers a second, before the leader was spared confirmations. All were voting within 2 s, and the log kept up. Then the leader froze, and a roll call opened. We stopped before the close, since a simulated second took minutes.

- **The frozen leader cost about 3 s,** and the views after it failed too. By arithmetic the new leader's TC, 55 KB to each seat, takes 0.44 s of its link ahead of its first block. It should send the block first, and the TC only if no QC comes. That is not built.
- Each collector reads every seat's votes for its view. Sums by site are not built.
- Every answer still goes to every seat once, and the roll call needs 125 blocks.
