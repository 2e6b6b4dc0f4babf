# V312. A lone payment waits for as long as its sender keeps queuing deals

**Found by** a tester of the later fixes.

**How it showed.** The resolver settled 623 deals, and the oldest payment in the queue expired although it was funded. 02233261 settled it.

**Cause.** Any covered deal comes before any lone payment of the same sender. Since the fix of L212, the command takes in new deals after each round.

**Fix.** In all three SDKs, each payment is in exactly one line, and lines are served by round robin ([2060](../2060-one-line-for-each-payment.md)).

**Tests.** `a_lone_payment_settles_while_its_sender_keeps_queuing_deals`, and `payments_settle_while_their_senders_keep_dealing_with_others` in Python and Java.

**Cost.** One sort of the deals in each round.
