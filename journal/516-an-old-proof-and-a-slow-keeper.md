# 516. V41: an old proof held a feed up while its honest keeper was slow

A break of the fix for [G11](350-a-feed-is-proved.md).

**How it showed.** One endpoint repeated a proof that there was nothing new, and the honest one took four seconds over a page. No SDK got the payment. `epochal feed --from` did not even ask
if the liar also repeated an old balance.

**Cause.** The other endpoints got three seconds for their pages, and a node may take 4.5. The command stopped at the position of a balance, which any one endpoint could keep old.

**Fix.** After a page that reaches the end of its feed, the client asks each other endpoint for a balance, which is cheap and needs no index. If that shows a later ledger head, it asks for the page again,
as of that head at least. No old proof then passes, and the keeper has the rest of the deadline. An honest endpoint that is too slow for this is too slow for the polls of checkpoints as well.
The command takes its end from the first poll. A poll now also keeps within its deadline, which it could exceed by three seconds.

**Tests.** `old_proofs_do_not_hold_a_feed_up_while_its_keeper_is_slow`, and its likes in Python and Java. Two older tests looked for the second call for a page, and now look for the balance. Python's also runs where no close can retire the old proof.

**Cost.** Each poll that reaches the end costs a balance at every other endpoint, and on a busy ledger a second page. It takes three seconds while one is silent, but no longer while one refuses connections.
