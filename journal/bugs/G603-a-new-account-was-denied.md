# G603. A gateway denied an account or a BIC on one node's word

**Found by** reading the gateway against its promise that "not found" is no guess.

**How it showed.** For some seconds after its node was cut off, a gateway answered 403 for an account, or 400 for a BIC, that the others might have added meanwhile. It sent nothing.

**Cause.** The fix of [S425](S425-a-lone-endpoint-that-is-cut-off.md) covered payments and events, and not these.

**Fix.** Before it denies either, it has its nodes ask a quorum, and reads again. [A622](A622-a-new-currency-was-denied.md) did the same for currencies.

**Test.** `a_site_whose_only_node_is_cut_off_denies_no_account_and_no_bic`.

**Cost.** Such a refusal takes one more round of questions, and is 503 without a quorum.
