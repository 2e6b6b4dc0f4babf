# H142. A credential that only pays sees which hashes beside its window change

- **Found by** the author of [1520](../1520-a-salt-in-the-state.md). A service that polled its sequence could tell which client had been paid.
- **Cause.** The lowest siblings of a window covered one, two or four clients' feeds.
- **Fix.** From protocol version 3, all the lists of a new segment are under one sibling ([2063](../2063-a-leaf-for-each-client.md)).
- **What is open.** That sibling changes when any client of the segment is paid, and the first segment has only eight. The lowest sibling changes when the next client sends.
- **Tests.** `salt::a_service_cannot_tell_which_client_was_paid_from_which_hashes_change`. `a_service_cannot_tell_which_client_has_sent_from_which_hashes_change` is expected to fail.
- **Cost.** See 2063.
