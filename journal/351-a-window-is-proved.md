# 351. G6: a false sequence from a client's only endpoint left a gap

What [218](218-a-far-hint-needs-a-receipt.md) and [284](284-small-lies-add-up.md) left of G6.

**How it showed.** A client's only endpoint put its hint 120,000 ahead, and the payment was made there. Two liars among three could also have a request
signed just beyond the window, where it could not be voided, and submit it once the floor had risen.

**Cause.** The window is in the state, but a client could not have it proved, since it has no fixed address.

**Fix.** The header begins with the tables of clients, members and governors, so its first leaf [locates any window](../docs/reference/formats.md#slots). `get_sequence` proves both
leaves, and each SDK reads nothing else. The median, the bound on a lone hint and the receipts that backed a hint are gone. A true window of any age has a floor and
a `next` no higher than the present ones, so it leads to no gap. It can be stale, so the newest of up to three is taken.

**Tests.** `sequence_hint.rs`, where the test that was expected to fail now passes, `test_a_false_sequence_is_not_taken`, `ByzantineTest`, and the vectors.

**Cost.** An answer has about 3.6 KB more, comes from the executor as a balance does, and waits for the client's poll of checkpoints as any proof does. A client
that has seen nothing later can be given a stale window of the open epoch. That wastes a request, and if its sequence was voided since, the payment is called off, truly.
