# 263. T4: one forged checkpoint erased a voting key

**How it showed.** A validator missed a close. The retired keys signed a checkpoint that unseated it and named the very ledger head that it had. It erased its keys in the
same step, before any honest peer could answer. With any other head it erased them after a minute, if all the peers that it knew had left.
Newcomers that had yet to execute the close were exposed too, so this could cost the new committee its quorum for good.

**Cause.** [141](141-a-rival-to-its-own-checkpoint.md) took standing at the checkpoint's head, or a minute's silence, for confirmation. A forger can arrange both.

**Fix.** A key that a heard checkpoint retires is erased once the node's own ledger has entered the new epoch and has no seat for it. The timer is gone, as it is absent from
the model in `spec/handover/src/trust.rs`. A forger who can also feed the node a false ledger was [T1](260-a-rival-that-comes-first.md), whose fix has since replaced this rule.

**Test.** `a_checkpoint_that_was_only_heard_erases_no_key_that_the_ledger_has_not_retired` replaces the test of the timer. The simulator's audit again allows no retired key at all,
whatever is being signed, at a validator whose latest checkpoint is beyond doubt. The test catches the planted bug `a_checkpoint_that_names_our_head_erases_keys`.

**Cost.** A node that missed a close and cannot catch up keeps its old key, as one that is down does. That leaves no quorum's keys to steal: the signers of a checkpoint hold
over two thirds of the stake, the honest among them over a third, and those erase at once.
