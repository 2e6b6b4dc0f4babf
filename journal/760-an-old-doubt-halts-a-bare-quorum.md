# 760. T50: an old doubt halts a bare quorum (open)

It was found by attacking the fix of [T41](701-doubt-shut-out-honest-strangers.md), which caused it.

**How it showed.** Retired keys put a validator in doubt with one message. It followed the true history, and signed the next close, but was given no digest.
Later it was down while one of four members was replaced, or replaced its node key. Another validator then died, with under a third of the stake. The one in doubt returned, and nothing committed again. No forger was there by then.

**Cause.** In doubt it waits without limit for the seats to name a checkpoint, and it knows the seats only as they were when it went down. Too few of those are left, and it can learn of the others only by following what it waits for.
A doubt lasts until a digest, however many closes the validator has signed since.

**What was tried.** With time ending those waits again, as before T41, both tests pass. That was not kept, because T41 was worse: the validator followed a forged history, which can cost it its ledger and its key, and stops the same bare quorum.
Here it loses nothing, has shown `TROUBLE` since the forgery, and goes on once it is given [a digest](../docs/runbooks.md#a-conflict).

**Left to try.** Once it has signed a close since its doubt began, it could hear strangers and wait as any other validator does, and still refuse reads. Its trust would have to record that, and a second conflict.
The conflict's own epoch cannot stand in for the record, since a forger [chooses it](700-a-forger-that-contradicts-itself.md). This was not built, and would leave [T51](761-a-rival-halts-a-bare-quorum.md).

**Tests.** In `own_close.rs`, `an_old_doubt_does_not_halt_a_bare_quorum_after_a_member_is_replaced` and `nor_after_a_node_key_is_replaced` are expected to fail. Both pass without the forgery.
`a_digest_ends_each_halt_that_a_doubt_has_caused` passes.
