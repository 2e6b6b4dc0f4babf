# 163. M4: a payment was made after it had been called off

**How it showed.** A payment was in doubt during an outage. Its sender voided the sequence, and got the receipt. The command that was still
waiting signed again, and paid.

**Cause.** Every request that lost its sequence counted as having lost a race.

**Fix.** `submit` itself tells the two apart, in each SDK: a sequence that went to a `Void` is `CalledOff`, which is not `SequenceTaken`. So
no caller that signs again after a race does so after a void: the outboxes, the command, or the example service. The stored request stays
under its key, and every rerun finds the same void.

**Tests.** `a_payment_that_was_called_off_fails_for_good` (the command), `a_request_that_was_called_off_is_never_signed_again` (Rust), and
their likes in Python and Java. Three older tests had used a void as the rival in a race, and now use a transfer.

**Cost.** A void names only a sequence. So a payment that is signed under one that was voided earlier, on a stale hint, is called off too.
That is the safe mistake: the caller is told, and may use a new key.
