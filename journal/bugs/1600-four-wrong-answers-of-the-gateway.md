# 1600. A second payment and three wrong answers, beside the fence and shared UETRs

All four were found by reading [1500](../1500-a-fence.md) and [1511](../1511-a-uetr-is-its-banks.md) against the code. Each has a test of real processes that failed first.

| What happened | Cause | Fix |
|---|---|---|
| An order with `?new=true` was paid twice. A backup had it as pending, and it had since been fenced, signed again and paid | The gateway saw that it was in doubt, and so freed its key. The caller's repetition then looked like a fresh order that a person had checked | Such an order keeps its key, and gets 409 |
| A pacs.004 that had paid got `RJCT` | Its forgotten request settled after the search of the log, and before the fence. The doubt became a rejection | The gateway searches again on a doubt, as it does for a pacs.008 |
| A pacs.028 that named a bank which had sent nothing got `ACSC` | A lone payment was taken without a look at the agents. Other messages are checked later, and an enquiry is not | An enquiry's payment must fit its agents |
| A bank that had passed a payment on got the onward leg's `RJCT` when it asked about the settled leg | A sent payment always came first | It comes first unless the enquiry names a delivery or another bank |

Keeping the key of every order in doubt was the simpler rule. But a caller who has not yet given its word must be able to give it under the same key.
Preferring any received payment that fits would let the next bank hide its rejection behind a payment of its own.

**A test had grown weaker.** [1512](../1512-a-leg-names-the-others.md) turned the one-leg deals of `extremes.rs` into deals of two, and none of the 36 sets that settled had one.
The generator now completes deals, 11 of its 33 sets have one, and the test demands at least one.

**Left as it was.** An order with `?new=true` that the store has wholly forgotten is paid again if it is repeated with that mark, which is the caller's word that it is new.
