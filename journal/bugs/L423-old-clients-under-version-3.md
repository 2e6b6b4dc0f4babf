# L423. The upgrade's steps did not name clients

**Found by** a tester of the ledger's fixes.

**How it showed.** On a network of protocol version 3, the command of 02233261 said that honest nodes "gave a false answer".

**Cause.** It takes the mark on [a new segment of clients](../2063-a-leaf-for-each-client.md) for a part of the address. It cannot read a tag either. The steps named only nodes and auditors.

**Fix.** The changelog and the runbook have every client upgraded before the move. A released client cannot be changed, and it fails without paying.
