# Q609. After an export, the acceptance that had settled a payment got `RJCT`

**Found by** a tester of the gateway.

**How it showed.** The pacs.002 had got `ACSC`. Repeated in the new network, where the payee had the money, it got `RJCT` with `NOOR`.

**Cause.** The new log lacks the payment, and a former store is asked only by key. An acceptance's key is the number of its hold.

**Fix.** In such a network, an answer or a recall about an unknown UETR gets `PDNG` with `NOOR`, as a pacs.028 does.

**Test.** `no_key_of_a_former_store_pays_again`.

**Cost.** There, one with a mistyped UETR gets no final status.
