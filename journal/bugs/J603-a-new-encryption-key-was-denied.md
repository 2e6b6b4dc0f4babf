# J603. A gateway denied an encryption key on one node's word

**Found by** a tester of the gateway.

**How it showed.** While a gateway's only node lagged by a second, a payment with details got 400, since the other bank had "listed no encryption key". That listing was final. Nothing was sent.

**Cause.** The fix of [G603](G603-a-new-account-was-denied.md) did not cover sealing.

**Fix.** When it cannot seal an order's details, the gateway has its nodes ask a quorum, and tries again.

**Test.** `a_site_whose_only_node_is_cut_off_denies_no_encryption_key`.

**Cost.** Such a refusal takes one more round of questions, and is 503 without a quorum.
