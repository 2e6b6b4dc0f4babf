# J661. A JSON payment whose key looked like an answer to a hold paid again after an export

**Found by** a reader of the gateway's code.

**How it showed.** A payment whose key began with `iso20022/accept/` or `iso20022/withhold/` was paid again in the next network, although `former_stores` had it.

**Cause.** The gateway makes such keys from the numbers of holds, which each network counts anew, so it did not look for them in former stores. But a caller can give any order under them in JSON.

**Fix.** Every key is looked for. One of that form is passed only if its earlier request was an acceptance, a rejection or a void.

**Test.** `no_key_of_a_former_store_pays_again`.

**Cost.** An answer to a hold reads each former store once, as other orders do.
