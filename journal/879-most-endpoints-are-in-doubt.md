# 879. V74: a client cannot find its sequence while most of its endpoints are in doubt

Open.

**How it showed.** Three validators of four had missed a close, and retired keys showed them its rival. All four went on voting, and a transfer with `--sequence` settled. One that had to ask for its sequence failed, with nothing signed.

**Cause.** A validator in doubt serves no reads until it is given a digest, and a client believes a read only if [half of its endpoints vouch](360-enough-endpoints-must-vouch.md) that they have caught up.

**Why it stays.** Nothing was built, since each way out gives wrong answers. A node in doubt cannot tell which history is true. To the client, one endpoint that answers while three do not looks just like a forger.
That the others hold the same log is enough for a receipt, but not for a sequence, which is proved against the state: retired keys can certify a false state beside the true log.

**Tests.** `a_payment_finds_its_sequence_while_most_endpoints_are_in_conflict` is expected to fail. `a_payment_finds_its_sequence_while_half_of_the_endpoints_are_in_conflict` shows that `trust renew` at enough nodes ends it.
