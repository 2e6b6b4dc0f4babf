# 284. V5: small false hints added up to a sequence beyond the window

What [218](218-a-far-hint-needs-a-receipt.md) left of G6.

**How it showed.** One of two endpoints put each hint 120,000 ahead of the truth. The fifth payment was stored under sequence 620,005, where it could be
neither executed nor voided.

**Cause.** A hint was measured from the other node's highest sequence, which each lie raised. The window starts at the lowest unused one, which stayed behind.

**Fix.** In each SDK, the higher of two hints is taken only with a receipt for the sequence before it, however near it is.

**Tests.** `small_lies_do_not_add_up_to_a_sequence_beyond_the_window`, `test_a_sequence_a_little_ahead_of_the_other_nodes_is_not_taken` and its like in Java.

**Cost.** One more call when only two nodes answer and they differ. If neither gives that receipt, the lower hint is taken, which may waste a request.

**Superseded** by [351](351-a-window-is-proved.md), which proves the window.
