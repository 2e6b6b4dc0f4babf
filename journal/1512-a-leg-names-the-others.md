# 1512. Each leg of a deal names the others

**Problem (H141).** A leg carried only its deal's digest. A resolver took all the payments with one digest, and tested whether they hashed to it. So one more hid the deal, and any client could queue one ([1440](1440-a-thief-tries-the-banking-rules.md)).

| Option | Verdict |
|---|---|
| Drop duplicates | It passes the test that we had, but a stranger's payment is no duplicate |
| Try subsets, up to a bound | The stranger queues one more than the bound |
| Name the other payers' accounts, as 1440 proposed | 8 bytes a leg. But any client with an allowance on one of those accounts could still hide the deal |
| Carry a Merkle path to the digest | At most 288 bytes, but a new proof in three SDKs, and no shorter for the usual two legs |
| **Give the other legs, and let the ledger hash them** | Chosen |

Only the last was built. The ledger hashes a payment together with its `others`, so no payment can name a deal of which it is no part. The state and the rule of settlement are as they were.
It is also what `queue add --with` asked for already, and an SDK's user no longer computes a digest.

Only a true leg that was queued too often is left. The resolver takes the oldest, as many times as the deal has that transfer. It keeps that count and the digest, and not the legs, so a long deal costs it no more memory.

A lone payment grows by 3 bytes, and a leg of two by 11. A deal's bytes grow with the square of its legs: the largest, of 512, takes 20 KB for each. Its terms are also in the log from the first leg on, and not only once each is queued.
A transfer is untouched.
