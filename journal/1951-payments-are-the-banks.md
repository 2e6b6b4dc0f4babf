# 1951. Payments are the bank's, and a caller only reaches some

**Problem.** The gateway worked out the payments under a UETR for each caller from that caller's accounts, and since I211 once more for the whole bank. Each use had to choose one of the two, and a tester found four that chose wrongly (Q403, Q404, Q410, Q416).

| Option | Why not |
|---|---|
| Change those four | It would be the third fix of one mechanism |
| Keep only the caller's | A change of the configuration would free a UETR |
| **One history for each UETR, of the accounts at the gateway's own bank** | Chosen |

Only the last was built. A caller's rights are applied afterwards, where it acts or is told something.

**What it costs.** An inbox waits until every followed feed has reached its events, so adding a caller with a long past holds the others' inboxes until that is copied. The payments of a client that no caller follows any longer, other than the gateway's own, are forgotten with the store.
