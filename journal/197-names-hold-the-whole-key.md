# 197. M16: a key that started alike kept a client's requests out

**How it showed.** A request by another key with the same first eight bytes, and with the victim's sender and sequence, kept the true one out of a leader's term.

**Cause.** The name by which a leader drops repeats held only those eight bytes of the key.

**Fix.** It holds the whole key.

**Test.** `a_request_by_a_key_that_only_starts_alike_keeps_no_other_out`.

**Cost.** A leader keeps 24 more bytes for each request of its term.
