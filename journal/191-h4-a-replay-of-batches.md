# 191. H4: a replay is judged by its entries, and not by its bytes

**How it showed.** After 25 s down under full batches, a validator replayed for a minute, though the state would have synced in a second. The quorum needed it meanwhile.

**Cause.** The choice between a replay and a state sync took every entry to be small. A batch is 41 KB.

**Fix.** Once it has verified 16 MiB, a replay reckons what is left by the mean size so far. It gives way if that is more than the state, and more than 128 MiB. The entries are proved, so no peer can forge their size.
An operator's `far_entries` still decides alone.

**Test.** `a_replay_of_large_batches_gives_way_to_a_state_sync_and_one_of_as_many_transfers_does_not`.

**Cost.** Such a node has a gap in its history until it has backfilled.
