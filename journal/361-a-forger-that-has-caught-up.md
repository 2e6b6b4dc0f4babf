# 361. V9: a forged receipt was verified on the forger's word that it had caught up

A break of the fix for [V7](286-a-receipt-judged-by-a-node-behind.md).

**How it showed.** Two honest endpoints were cut off before a close, and a third held the retired keys. `receipt verify` printed its forgery as verified.

**Cause.** One endpoint that claimed to have caught up was enough to judge by signatures. Failing that, the entry was looked up at any one endpoint.

**Fix.** Both now take [enough endpoints](360-enough-endpoints-must-vouch.md).

**Test.** `a_forger_that_says_it_has_caught_up_does_not_get_its_receipt_verified`.

**Cost.** None beyond V8's.
