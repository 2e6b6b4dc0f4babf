# G1104. Some reads still got 503 just after PostgreSQL had come back (fixed)

**Found by** [a tester of the gateway](../3280-checking-the-gateways-promises.md), who read the fix of 2ad0dc4c.

**Cause.** That fix said that events are stored with no sync, so that a crash loses the latest. That is not so: their commits are synced. What is lost is the gateway's memory of the latest events, which it gives up when a write fails. It has given those events out, so it serves nothing until the store has them.
The fix let a page wait for that. But a page whose memory was given up in the middle of its read got another error, which it did not wait for. Nor did the check of a cursor, the inbox, or the list of holds.

**Fix.** That is now one error, and every read that can get it waits for up to five seconds.

**Test.** None stages the race. `two_gateways_on_one_database_pay_each_key_once_whichever_is_killed_or_frozen` can meet it.
