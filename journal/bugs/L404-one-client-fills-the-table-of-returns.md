# L404. One client could fill its bank's table of returns

**Found by** the author of the fix for E208, as a lead.

**How it showed.** In a unit test, one client's pins took all 144 slots of a key's buckets, and another client's were refused. A false `ProvePayment` makes a pin, and a bank that can note no payment can return none.

**Cause.** The tables of queued payments and approvals had shares, and this one did not.

**Fix.** From protocol version 3 its notes name their senders, and it has the same shares. A revoked client's count of a payment's returns does not give way, or that payment could be returned twice.

**Test.** `a_client_that_floods_the_table_of_returns_leaves_room_for_others`, which also shows the fault under version 2.

**Cost.** One client can note five eighths as many payments as before.
