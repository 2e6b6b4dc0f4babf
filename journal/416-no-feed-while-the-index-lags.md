# O5: no feed while the index lags

Seen from outside, at a load average of 108 to 192 on 32 cores. The fix is in [517](517-an-index-that-stays-behind.md).

**How it showed.** `outsider promises -script turnover -seed 2027`, at 4470b947, has two million accounts and one very large client. In the whole minute, no call of `get_feed` or `get_accounts` was answered.
The two nodes that keep statements said `NOT_YET` 275 times, also to calls with no `min_position`, and answered 29 calls for statements. The script failed, since four of its planted faults
need such an answer. No answer was wrong.

**Cause,** by [the documents](../docs/operate/operating.md#account-statements). Since [feeds are proved](350-a-feed-is-proved.md), a node proves one against its own ledger, and says to retry while its index is over 400 ms behind that.
So an index that keeps a steady distance serves no feed at all, where it used to serve an older one.

**Test.** That script, on a machine that is too busy for the index to keep up.
