# 139. C4: a validator that is restored from a snapshot is slashed, or forks the log

Also B5 and A2. What cannot be fixed is N1.

**How it showed.** A machine was put back with `keys/`. With no attacker, it proposed again in a view that it had led before, and lost its stake. With one Byzantine
validator of four and a short cut, it helped to replace a transfer that had a receipt.

**Cause.** Startup trusted the signing record, which a snapshot takes back too. The node counted its own report towards the quorum, so that quorum could miss every honest
witness of its earlier life. And it sat out only the view where it found them, though it could have been one further.

**Fix.** The [three rules on starting](../docs/internals/protocol.md#recovery): ask a quorum of the others; sit out their view and the next; and on meeting one's own signature
above the record, sign nothing until the others have certified a later view. The last is the rule that `spec/ordering.py` proves safe for a validator with no memory.

| Option | |
|---|---|
| Sign nothing in those views, after every start | No view ends once a third of the stake restarts. `restart/SitOut` stalls |
| Never count one's own report | A bare quorum never restarts. `restart/NeverOwnReport` stalls |
| Count the six seconds from the start | A node that starts while cut off would then settle for the first to answer |
| Erase the key on meeting such a signature | Built first. The node then waits for a close, which may be hours away, and a mistake cannot be undone. Silence is as safe, and ends after two views |

**Why the rest cannot be closed.** Take validators A, B, C and D, and let A start.

1. *A long cut.* In one world, A's disk is whole, B is honest and C is dead, and promise 5 obliges A, B and D to commit. In another, A, B and C have committed a transfer
   while D was cut off; then A was rolled back, B denies it, and C is cut off. A's disk and every message that it gets are the same in both. So whatever time it waits in the
   first world, it forks the log in the second if the cut lasts longer. The model shows both halves: `restart, rolled back, with both` and `restart/NeverOwnReport`.
2. *A forgotten QC.* A's earlier life voted on a block that only B, as leader, had shown it. All report truly, and nobody has A's vote but B. A's timeout now reports too
   low a QC, and B can use the old vote for a commit and the new timeout to bypass it (`resume_no_raise`). To A this is a plain restart in which B has died after reporting,
   and then its timeout is needed. ([342](342-a-forgotten-qc.md) has since made this case need a cut too.)

3. *A snapshot of the memory.* A resumes in the middle of a view, and signs there again. Nothing has started, and if its clock is set back too, it sees no more than a cut. `nor_does_a_snapshot_of_the_memory` is expected to fail. It runs one seed twice, since the simulator cannot copy a process. [816](816-a-snapshot-of-the-memory.md) covers a clock that shows the snapshot's age.

All need a Byzantine validator at the moment of the roll-back. Telling the worlds apart takes state that a snapshot cannot take back, such as a hardware counter. The first
keeps a test that is expected to fail, `a_snapshot_and_a_byzantine_validator_do_not_undo_a_receipt_however_long_the_cut`.

[349](349-a-wait-that-began-anew.md) carries the wait across a restart. [343](343-a-founder-in-the-second-view.md) covers the network's first two views, and [341](341-a-third-is-rolled-back-at-once.md) says what happens if a third of the stake is rolled back at once.

**Tests.** `scenarios/old_keys_disk.rs`, `a_whole_machine_restored_is_not_slashed_for_the_view_after…`, and those of `sync/startup.rs`. Every seed now ends by rolling back a correct
machine, and the safety checker remembers, across any roll-back, how far a machine had signed. `spec/handover/src/restart.rs` has the roll-back as an ordinary move.

**Cost.** A restarted validator votes one view later. When it is part of a bare quorum, the network waits six seconds more, and so does a network that is founded by a bare quorum.
One that knows that it was rolled back is no help until the others make a quorum without it. The signing record has one more byte.

**One change to the simulator.** The longer wait made a flooder's phase longer in seed 2 of forty validators. Its simulated link then held over 30 s of its own flood, and so it could not catch up once it was
honest again. A real link's queue is bounded. A flooder is now restarted when everyone comes back, and must catch up within the same limit.

**What the change of timing uncovered.** After an hour of failed views, the view that a returning validator sits out lasted 10 s. A validator's challenge now resets the failure clock, once, as a leader's
handover does. And a validator that turned to another missing block forgot who had not answered for the last, so it kept asking a silent peer first. That silence now counts.
