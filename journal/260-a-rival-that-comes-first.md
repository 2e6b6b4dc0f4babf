# 260. T1: a validator that missed a close follows a rival that comes first (open)

**How it shows.** A validator is down at a close. On its return, a checkpoint that the retired quorum's keys have forged arrives before the true one. It enters the
false epoch, and if that gives it no seat, it stops at the first honest peer. Its operator must run `trust renew`.

**Cause.** It signed neither checkpoint and has held neither, so nothing that it knows tells them apart.

**What was tried.** [141](141-a-rival-to-its-own-checkpoint.md) keeps its key for the digest to give back, and [263](263-one-message-erased-a-key.md) closes two cheap ways round that. It still
loses the key if it first takes a false ledger, or votes in the false history. Waiting for every peer before following any, as [183](183-a-sleeper-refuses-the-new-committee.md) does with strangers, would not let it choose either: it would still need the digest to
vote again, and every node that hears a handover late would lose seconds. Preferring the checkpoint that seats it is unsafe, since a forger can seat any key.
Such a validator was absent, so those that this can stop hold under a third of the closing committee. Newcomers that had yet to execute the close are exposed in the same way, and are not so bounded.

Forgers can also go on with the old epoch and close it themselves. The validator then signs that close, and holds it beyond doubt until it is given a digest.
It sees just what it would see at a true close from which a minority was absent, so no rule of its own can tell the two apart.
A key that has voted in the false history could be kept if votes named their epoch's checkpoint, which is a change to every signature and was not made.

**Test.** `a_validator_that_missed_a_close_is_not_led_away_by_a_rival_that_comes_first` is expected to fail.
