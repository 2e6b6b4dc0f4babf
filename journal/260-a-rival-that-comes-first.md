# 260. T1: a validator that missed a close followed a rival that came first (narrowed, and open)

**How it showed.** A validator was down at a close. On its return one peer showed it a checkpoint that the retired quorum's keys had forged, a moment before the true one.
It entered the false epoch, and voted there or stopped. The same peer could instead feed it a false sequel to the old epoch, whose close it then signed.
A false ledger could also erase its key.

**Cause.** It took whatever was certified first, though honest peers were a round trip away. And it took its own ledger for proof that a key was spent.

**Fix.** Retired voting keys can sign anything, but they do not speak for a seat on a link. A node with a key to lose now [hears its committee out](../docs/internals/protocol.md#the-light-client)
(`replica/epoch/hearing.rs`). It follows a checkpoint once over a third of the closing committee has named it, and after a start it executes nothing until as much has named its own.
After three seconds it goes on, unless [it has been shown a rival](591-a-rival-that-was-shown-in-time.md). A rival still shuts its reads, but if it can reach that third it votes in the true history unaided.
And a key is erased only when the checkpoint that retired it is beyond doubt.

**What remains.** Forgers still lead it away if it hears no honest validator for three seconds, or if they hold the node keys of a third of the committee that it knew. With those they are its committee, for all that
it can tell. Hearing strangers out even then [was tried, and failed](703-two-more-attempts-at-t1.md). ([591](591-a-rival-that-was-shown-in-time.md) and [592](592-a-sequel-after-a-stall.md) have closed three other ways, and [815](815-a-third-against-a-third.md) has narrowed this one.)

- If it only follows their checkpoint, it serves no reads once it meets an honest peer, and a digest brings it back. It has its key then, unless it has voted in the false history.
- If it signs their close, it erases its key, takes honest peers for rivals, and serves the false history until it is given a digest. Clients that know the true checkpoint reject that.

No rule closes the second case. In one world A, B and C close the epoch without V, and later sign another close with V. In another they close it with V, and later sign one without.
V sees the same in both. If it believes its signature, it is misled in the first. If it does not, retired keys shut the reads of every validator in the second, and if it keeps its key, so does a whole quorum.
The model has the first two: `trust, a validator that signs a false close` and `trust/SignaturePinsNothing`. Preferring the checkpoint that seats it gains nothing, since a forger can seat any key.
Waiting for a blocking stake without limit would keep it from a false sequel, but then one honest server is no longer enough to catch up. That is the planted bug
`a_start_waits_for_a_blocking_stake_for_ever`, and `a_validator_that_can_reach_only_one_peer_catches_up_from_it` is its other world. The forgers would also just show a checkpoint instead, as strangers do when all of its committee has truly left.
A key that has voted in the false history could be kept if all that it signs named its epoch's checkpoint. Since [820](820-votes-that-name-no-checkpoint.md) votes do, but timeouts and proposals do not.
Those are valid in the true epoch of the same number, so the key must go. Not voting until the next close would save the key, and would cost just what its loss does, also when nothing was forged.

**Tests.** In `sim/tests/scenarios/rival_checkpoints/`: `a_validator_that_missed_a_close_…` (two), `nor_is_it_by_a_rival_that_seats_it_…` and `a_leaver_that_missed_its_close_…`.
`a_validator_executes_no_false_blocks_however_long_it_hears_only_from_the_forgers` is expected to fail. The simulator's audit lets a retired key wait while its checkpoint is not beyond doubt, and no longer until a vote.

**Cost.** A validator that can reach under a third of its old committee loses three seconds after a start, and for each page of checkpoints. One that did not sign a close keeps its old key until it
signs a later one, or for a trusting period. Those that signed erase theirs at once, so no quorum's keys are left.
