# 1212. A payee proves a payment before it returns it

**Problem.** Any client could return any payment, any number of times. [1052](1052-a-payment-is-returned-once.md) made the command careful, but a certified return still proved nothing. The ledger must know the payment, and may
keep nothing for the payments that are never returned.

| How the ledger learns of the payment | Verdict |
|---|---|
| A record for each payment | 32 bytes each is 276 GB a day at 100,000 a second |
| Validators read their logs | A node that synced its state has none |
| The return carries a receipt | It takes a pairing, and goes stale at each close |
| A ring of recent log roots in the state | Every block writes it, and a replay that divides blocks differently gets another state |
| A proof up to a peak of the log's frontier | It needs no state. But a recent entry's peak merges away before the proof arrives, and can do so each time |
| **The same, and the ledger pins the peak if the proof falls short** | Chosen. A later proof holds the whole of every earlier subtree, so the second try cannot be late. An old payment seldom needs it |

The proof is an operation of its own. Within the return, it would have differed at each try, which breaks idempotency keys. It would also have put a batch of 46 KB into two statements, and left no room for details. As it is, `Return` keeps its bytes,
and the largest entry fits a request with 80 hashes.

The count must be forgotten, or the state has no bound. It lasts 400 days, which is just as long as the payment can be proved. Payments of version 1 cannot be proved, since they may have been returned uncounted.

**Costs.** A return takes two or three round trips. Each row of a batch that is returned puts the whole batch on the log again. A block with a proof hashes its earlier entries twice. Programs that sent a bare `Return` must add a call.
