# 260. T1: a validator that missed a close follows a rival that comes first (open)

**How it shows.** A validator is down at a close. On its return, a checkpoint that the retired quorum's keys have forged arrives before the true one. It enters the
false epoch, and if that gives it no seat, it stops at the first honest peer. Its operator must run `trust renew`.

**Cause.** It signed neither checkpoint and has held neither, so nothing that it knows tells them apart.

**What was tried.** [141](141-a-rival-to-its-own-checkpoint.md) keeps its key for the digest to give back, unless it first catches up with the false history, votes in it, or hears no
honest peer for a minute. Waiting for every peer before following any, as [183](183-a-sleeper-refuses-the-new-committee.md) does with strangers, would not let it choose either: it would still need the digest to
vote again, and every node that hears a handover late would lose seconds. Preferring the checkpoint that seats it is unsafe, since a forger can seat any key.
Such a validator was absent, so those that this can stop hold under a third of the closing committee. Newcomers that had yet to execute the close are exposed in the same way, and are not so bounded.

**Test.** `a_validator_that_missed_a_close_is_not_led_away_by_a_rival_that_comes_first` is expected to fail.
