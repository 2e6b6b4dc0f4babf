# V312. A lone payment waits for as long as its sender keeps queuing deals

**Found by** a tester of the later fixes.

**How it showed.** The resolver settled 623 deals, and the oldest payment in the queue expired although it was funded. 02233261 settled it.

**Cause.** Any covered deal comes before any lone payment of the same sender. Since the fix of L212, the command takes in new deals after each round.

**It is open,** and no fix has been tried. `find_among` should take the older kind first.

**Test.** `a_lone_payment_settles_while_its_sender_keeps_queuing_deals`, which is expected to fail.
