# 603. V54: an outbox told its caller to sign again, while the key could still pay

The neighbour of [O7](417-a-lost-race-without-a-reason.md).

**How it showed.** A payment under an idempotency key lost seventeen sequences in a row to its sender's other programs. All three SDKs then gave `SequenceTaken`, which is documented as final, and says to sign again.
But the key was still live: a second caller with it, or a rerun, paid. Whoever followed the advice paid twice. The command already exited with 4.

**Cause.** The outbox passed on the error of its last request, which is final for those bytes and not for the key.

**Fix.** The call ends as unknown, and says to call again with the same key.

**Tests.** `a_key_that_loses_every_race_is_not_said_to_have_failed`, in each SDK.

**Cost.** None.
