# 3110. Testing the gateway's speed work and the treasury's routes

A tester who wrote none of it read [3100](3100-what-a-gateway-spends.md) to [3102](3102-the-gateways-remainders.md), [3121](3121-treasury-through-the-gateway.md) and their code, and then ran real processes under faults.

## What was found

Reading found all five. Each test failed without its fix.

| Bug | Harm |
|---|---|
| [G1051](bugs/G1051-one-sets-payments-shared-their-ids.md) | A netted pacs.009 was reported under another's ids, and a return could pick the wrong payment |
| [G1052](bugs/G1052-a-key-that-paid-a-bic.md) | A command that had paid a BIC exited as if it had not, and a payroll could not be resumed |
| [G1053](bugs/G1053-look-ups-queued-in-a-halt.md) | In a halt, the fourth look-up of a key waited 40 s for its 503 |
| [G1054](bugs/G1054-beginning-again.md) | A gateway could fail to start, or die of SIGPIPE |
| [G1055](bugs/G1055-a-second-connection-under-the-lock.md) | With one connection to PostgreSQL, the writer of events kept failing |

[G903](bugs/G903-a-standby-calls-a-new-order-off.md) now has its row and its marked test.

## What held

Three runs of 60 to 80 s used key files and the code from before these fixes. One had a folder. Two had two gateways on PostgreSQL, and one of those pruned events after ten seconds.
Every few seconds a gateway was killed, frozen or robbed of its key file or its folder, or the database crashed or went back to an older copy.

Meanwhile callers paid in batches, issued, redeemed, queued and cancelled beside a resolver. Others hung up on a payment while three pollers looked its key up.

| In all | What was checked |
|---|---|
| 454,000 payments in batches | Each had just its two events. The events were as many as the ledger's postings, and a second reading gave the same |
| 4,197 searches during the faults | Each found both events. The tree of references reached its third level |
| 1,239 issues, redemptions and queued payments | Each was carried out once, and a repeat at the end got the first answer |
| 423 cancellations | Each with 200 had no events, and each with 402 had settled |
| 166 answers of 404 | None of those keys ever paid |

## What is left

- **No message tells of a queued pacs.009 that expires or is cancelled.** The inbox follows from events, and neither has a movement. A pacs.028 gets `RJCT` with `AM04` for both, also after the store is lost.
- **The failed run of `bench/gateway` has no known cause.** Its error fits either the load's program or a command of the script's. The script hid what a failed command had said, and now shows it.
  One untested guess is that the gateway closed a connection which the load had opened and not yet used, as it does once 1,024 such are open. The load does not repeat a call after that.
- By reading only: a search can miss a plain transfer if the store goes back and is filled again between two of its reads, as during a long freeze. `GET /v1/queue` reads the bank's queue once for each of the caller's accounts.
