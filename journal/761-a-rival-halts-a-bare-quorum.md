# 761. T51: a rival to a missed close halts a bare quorum (open)

It was recorded as the cost of [T33](591-a-rival-that-was-shown-in-time.md), with no test. It breaks the promise that retired keys stop no seated validator.

**How it showed.** A validator was down while one of four members was replaced, and another with 30% of the stake then died. On its return the leaver showed it a rival, signed with the retired quorum's keys,
and the one peer that was left showed it the truth. It followed neither, and nothing committed again.

**Cause.** Neither checkpoint is named by over a third of the committee that it knew.

**What was tried.** No fix was built. Each side has a certificate and one old seat of the same stake, and a forger can supply a new committee of its own, so the validator has nothing to choose by. Choosing anyway was T33, which was worse.
It keeps its ledger and its key, and goes on once it is given [a digest](../docs/operate/runbooks.md#a-conflict).

**Why no rule can do both.** Swap the two sides: the peer that shows the truth is the forger, and the leaver is honest. The validator has the same disk and gets the same messages, since a forger with a quorum's retired keys
can sign all that the true committee can. A rule that follows one side here follows a forgery there. Only word from outside tells them apart: more of the old seats, or a digest.

**Tests.** In `rival_checkpoints/`, `a_rival_to_a_missed_close_does_not_halt_a_bare_quorum` is expected to fail. It passes without the forgery, and fails without T41's fix too.
`a_digest_ends_each_halt_that_a_conflict_has_caused` passes.
