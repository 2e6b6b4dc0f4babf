# 770. T52: a close that a validator had signed let a false next epoch in without a hearing

It was found by attacking the fix of [T50](760-an-old-doubt-halts-a-bare-quorum.md), but is older. The fix of [T34](592-a-sequel-after-a-stall.md) had missed it.

**How it showed.** A validator signed a close, and lost power or was cut off before it had the others' shares. It missed the next close too. Forgers with the voting keys which that retired, and one node key,
showed it the checkpoint that it had signed, and carried on the epoch that this began. They were half a second ahead of the honest validators, and it committed their entries, even in doubt.

**Cause.** A validator needs no hearing for a checkpoint of its own, so the one after its start ended at once. And entering an epoch ended a stall without a hearing, as if the checkpoint had had one.

**Fix.** If a checkpoint of its own is the first news since its start, or for three seconds, it hears the new committee out as after any stall. Commits that it takes while it has such a checkpoint end no stall.

**Tests.** In `rival_checkpoints/`: `a_close_signed_before_a_start_does_not_vouch_for_the_next_epoch`, `a_close_signed_before_a_partition_does_not_vouch_for_the_next_epoch` and `a_signed_close_that_ends_wariness_does_not_vouch_for_the_next_epoch`.
The model is `hearing/OwnCloseVouchesForTheSequel`.

**Cost.** After a handover that took over three seconds, or a restart within one, a validator commits and votes a round trip later. One that cannot reach a quorum loses three seconds.
