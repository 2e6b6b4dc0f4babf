# 218. G6: one false sequence hint left a payment in doubt for ever

**How it showed.** One of two endpoints said that the next sequence was 2^40. The outbox stored a request there, which could be neither
executed nor voided. In Java a hint of 2^63 − 1 made the next payment spin with the outbox locked.

**Cause.** Of two hints the higher was taken, without bound. Java compared sequences as signed numbers.

**Fix.** If fewer than three nodes answer, a hint that is more than a quarter of the window above the other, or above zero if it is alone,
is taken only with a verified receipt for the sequence before it. That receipt shows that the hint is within the window. Without it the
lower hint is taken, or if there is none the call fails before anything is signed. This needs no new kind of proof in the API.

**Tests.** `sequence_hint.rs`, `FarSequenceTest` and `test_a_far_sequence_from_one_node_is_not_signed`.

**Cost.** A sender with over 131,072 requests and only one endpoint that answers reads one receipt for each hint, and gets no hint if no
node has that entry. A smaller lie can still leave a gap, which an outbox fills.

**Superseded** by [351](351-a-window-is-proved.md).
