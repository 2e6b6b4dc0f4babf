# G5019. After an export, a return by an old id paid a stranger (fixed)

**Found by** a tester of the gateway, in release 0.4.0.

**How it showed.** The return of an old payment of 5.00 got 200, and paid 900.00 to another account.

**Cause.** A new network numbers its lines anew, and only webhooks and messages had its suffix.

**Fix.** Every id and hold in JSON has the suffix, and one without it takes no new order. A network that 0.4.0 founded has given out bare ids, which callers have stored, so it must keep them. The gateway tells the two apart by the network's id, which ends in `afresh` and not `export` if its genesis has protocol version 5.

**Cost.** A caller in such a network cannot make an id from a position.

**Test.** `an_id_of_an_earlier_network_names_no_payment_and_no_hold`, and the test of `json/ids.rs`.

**Other ways to tell.** A mark in the ledger or a row in the store can be made wrongly by a gateway that has lost its store. The present protocol version changes under a running network. Its id is the one thing that all gateways know at once and for good.

**What is left.** A network that was founded under an earlier version still takes a bare id.
