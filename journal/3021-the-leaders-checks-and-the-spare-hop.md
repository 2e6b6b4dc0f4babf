# 3021. The leader's checks, and the close's spare hop

Two changes were weighed and not built. The figures are from traces of 150 validators on real machines, and from [2724](2724-a-real-close-traced.md).

## The leader's checks

The gauge `leader_checks` said that they held requests back for a fifth of the time. **Under a light load the gauge overstated that.** It counted all the time in which nothing was checked yet, although the next block was not due.
Forwards come in a burst with the votes, so that was one check's latency in every beat. Such time now counts as the pace.

In the trace a typical transfer waits 7 ms of its 313 for the leader's check. The leader's workers take 0.38 cores, and a follower's 0.22.

Could the leader take an entry node's word for a signature?

- **It would save few processors.** The leader checks each request once, in place of checking its own block. It votes for that block, so it must still check it. Its extra work is smaller batches, dropping repeats, and building the block.
- **One liar could fail a view.** A block with one bad signature is invalid, and every voter gives up on its leader at once. The proof against the entry node comes too late, and each liar could do that to each leader.
- **Skipping bad requests, in place of refusing the block,** would make a block's outcome depend on checks that a node which is behind now skips, on its QC's word.

So the most to gain is those 7 ms, and the price is a new attack. In an overload the leader's checks do hold blocks back at times, but the executors did so for longer.

## The spare hop

The first leader could propose when the close commits, and not a hop later, when the checkpoint is certified. In 2724's trace the log pauses for about 225 ms, and a window's p99 leaves out the worst 100 ms of requests.

| Computed | The p99's excess over a calm transfer |
|---|---|
| Today | 125 ms |
| The first leader proposes what it holds when the close commits | 95 |
| And nodes send it copies once they have executed the close, or the old leader carries on | 75 |

That would take `bench/main-job` from about 360 ms to about 310, which still misses 300.
Its first leader is a newcomer, which signs no checkpoint and so has no term open at its cosigner. It would need a record in an epoch that is not yet certified, which changes the rules of signing.
A leader that carries on must be named in the checkpoint, which changes what every light client reads. Neither was modelled, and so neither was built.

## The roll call that seemed to wait

In the traced run the roll call opened at 100.3 s and closed at 101.3. The lab had held back its call for a close until the joins were on the log, and three newcomers took over 90 s to copy the state.
In a later run a roll call did wait 30 s for a newcomer that said that it lagged, as it should. Payments do not wait meanwhile.
