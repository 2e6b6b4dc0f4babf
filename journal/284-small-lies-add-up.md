# 284. V5: small false hints added up to a sequence beyond the window

What [218](218-a-far-hint-needs-a-receipt.md) left of G6.

**How it showed.** One of two endpoints put each hint 120,000 ahead of the truth. The fifth payment was stored under sequence 620,005, where it could be
neither executed nor voided.

**Cause.** A hint was measured from the other node's highest sequence, which each lie raised. The window starts at the lowest unused one, which stayed behind.

**Fix.** In each SDK, the higher of two hints is taken only with a receipt for the sequence before it, however near it is.

**Tests.** `small_lies_do_not_add_up_to_a_sequence_beyond_the_window`, `test_a_sequence_a_little_ahead_of_the_other_nodes_is_not_taken` and its like in Java.

**Cost.** One more call when only two nodes answer and they differ. If neither gives that receipt, the lower hint is taken, which may waste a request.

**What is left of G6.** A hint that is heard alone is believed up to 2^17, so it can leave a gap of that size. It can also name a sequence that was voided,
which calls the payment off, truly. To ask for a receipt always would stop every sender whose last entry its one node has pruned. The cure is a proof of the
sender's window, which the API does not serve. `a_small_lie_of_the_only_endpoint_leaves_no_gap` is expected to fail.
