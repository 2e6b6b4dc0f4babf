# G704. After an export, a refunded hold was said to be carried out

**Found by** a tester of the gateway.

**How it showed.** An export gives each open hold back to its payer. A repeat of such a payment got `PDNG`, with the words "carried out" and "send the same again".

**Cause.** The message described the old order, which had only placed the hold, and every error had the same advice.

**Fix.** The message names the old sequence, and says when to use a new key: if the old log shows no payment before the export, or `holds.csv` has the hold. It no longer says to send the same again.

The status stays `PDNG`. The new ledger keeps only the key's tag, so it cannot tell a hold that settled from one that went back, and `RJCT` for a settled one would have the bank pay twice.

**Test.** `a_repeated_payment_of_an_earlier_network_is_pending_and_says_where_to_look`.
