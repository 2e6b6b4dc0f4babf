# A622. A gateway denied a currency on one node's word

**Found by** the fixer of [G603](G603-a-new-account-was-denied.md).

**How it showed.** Just after its only node was cut off, a gateway answered 400 for a currency that the others might have added meanwhile. It sent nothing.

**Cause.** The fix of G603 covered only accounts and BICs.

**Fix.** Before it denies a currency, in JSON or in ISO 20022, it has its nodes ask a quorum, and reads again.

**Test.** `a_site_whose_only_node_is_cut_off_denies_no_currency`.

**Cost.** Such a refusal takes one more round of questions, and is 503 without a quorum.
