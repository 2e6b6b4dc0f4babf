# 517. V42: a load that kept the index behind stopped every feed

A cost of the fix for [G11](350-a-feed-is-proved.md). It was also seen from outside, as [O5](416-no-feed-while-the-index-lags.md).

**How it showed.** A node's index was held one entry behind a growing ledger. It answered every call for a feed with "not yet", and would have for as long as the load lasted. A list of accounts is served in the same way.

**Cause.** Each call had the ledger prove the list as it then stood, and gave the index 400 ms to come as far. The next call began again with a later proof.

**Fix.** A list that has not changed since where the index is gets served at once, since its page passes the proof. Otherwise a proof that the index has not reached is kept for the retries, and served once it has, unless it is older than the caller or the read gate allows. No later call replaces it before then.

**Tests.** `lagging_index.rs`. The script `turnover` now passes on the same seed, at a load average of 93 to 111, with 21 feeds and 21 lists answered.

**Cost.** Two proofs for each of up to 1,024 lists, for five seconds after the last call. A page may be twice as far behind as the index, and says so by its position.
A client that has seen the ledger's head must still wait for the index if its list has changed, as it does for a statement.
