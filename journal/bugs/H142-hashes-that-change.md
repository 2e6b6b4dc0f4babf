# H142. A credential that only pays sees which hashes beside its window change

- **Found by** the author of [1520](../1520-a-salt-in-the-state.md). A service that polled its sequence could tell which client had been paid.
- **Cause.** The lowest siblings of a window covered one, two or four clients' feeds.
- **Fix.** From protocol version 3, all the lists of a new segment are under one sibling ([2063](../2063-a-leaf-for-each-client.md)).
- **What is open.** That sibling changes when any client of the segment is paid, and the first segment has only eight. The lowest sibling changes when the next client sends.
- **Why another layout cannot end it.** In any binary tree of windows, take the lowest node that has a window on each side. Each side has just one, so those two clients are each shown a hash of the other's window alone.
  It changes when the other sends. To hide that, every block would have to change something under each such hash, which is work for every client in every block. The other way is to show no path, and a client must not take its sequence on one node's word.
  The layout of 2063 is the attempt that was built, and the marked test shows what it leaves. A proof in zero knowledge was not tried.
- **Tests.** `salt::a_service_cannot_tell_which_client_was_paid_from_which_hashes_change`. `a_service_cannot_tell_which_client_has_sent_from_which_hashes_change` is expected to fail.
- **Cost.** See 2063.
