# E208. One service with no money stopped its bank's approvals

- **Found by** a tester of the clients. It queued 420,000 payments in 30 s, after which most approvals and queuings of its bank were `too_many`, even once it was revoked.
- **Cause.** Both kinds of note shared a table, no sender had a bound, and a revoked key's notes kept their slots.
- **Fix.** Approvals have a table of their own. In the last segment of either table, a sender takes a slot only while more are free in the bucket than it holds, and a revoked client's count as free. This takes [protocol version 3](../1821-protocol-version-3.md).
- **Test.** `notes::tests::a_client_that_floods_the_queue_leaves_room_for_others_and_gives_way_once_it_is_revoked`.
- **Cost.** One client can queue fewer payments. Five flooding clients of one bank can still fill a bucket, until one is revoked. A payment that needs an approval may look in two tables.
