# 1431. A day between banks, checked from outside

**Problem.** The gateway had run only on a localnet, with no TLS, no credentials and a fixed committee, and only its authors' tests had judged it.

`bench/day` was written from the documents, before its author read the source. Four banks found a network as the runbooks say, and three have gateways, one of them two on one PostgreSQL. Every link has TLS.
Callers hang up, repeat themselves, send three copies at once, accept and reject at once, and answer as a hold expires. A gateway, the database and a validator may all be down together. One bank joins, and one leaves.

| Build | Run | Kills and pauses | Calls | Movements | Valid XML documents | Result |
|---|---|---|---|---|---|---|
| Before the fixes | Seed 1, 180 s | over 32 | 16,382 | 3,411 | 10,283 | It reconciled. A gateway exited when it was started with its database down, so the script now restarts it as systemd would |
| Before the fixes | Seed 2, 150 s, `--restore` | 48 | | | | **16 keys were carried out twice**, and readers' cursors were refused |
| The first version of [1430](1430-a-store-that-goes-back.md) | The same | 48 | 12,286 | 2,271 | | The money reconciled, but two refused acceptances were signed again |
| After the fixes | Seed 1, 180 s | 53 | 13,659 | 3,082 | 9,427 | It reconciled |
| After the fixes | Seed 2, 150 s, `--restore` | 48 | 12,080 | 2,178 | 6,381 | It reconciled |
| fd64423c | Seed 3, 150 s | 46 | 10,024 | 2,256 | all | It reconciled |
| fd64423c | Seed 4, 150 s, `--restore` | 47 | 12,105 | 2,194 | all | It reconciled |

These were debug builds on four shared cores, so they say nothing of speed. `--restore` was added after the source was read. It sends no recalls, since a forgotten message is sent again.

**Reading the source found two faults that the day could not,** since each of its banks has one caller, and its directory never changes.

- Keys belong to a caller, and so did those of UETRs and returns. Two callers that sent one partial return at once both paid it. Two that sent different payments under one UETR both heard `ACSC`, though one was rejected.
  Those keys now belong to the whole gateway, and only a caller that reaches the paying account is shown the order.
- A transaction that the gateway rejected before signing left no record. A return that came before its payment had settled got `RJCT`, and its duplicate was then paid. A BIC that was not yet listed had the same effect.
  Such a rejection is now stored. To use the whole UETR up would be simpler, but banks repair a message and send it again. The record is not read under the signing lock, so two copies that are handled at the very moment when the cause goes can still get different answers.

Odd amounts, nulls and repeated fields in JSON, and envelopes, prefixes, CDATA and UTF-16 in XML, were each read rightly or refused by name. Only an offset's `+` in a statement's URL was refused for no good reason.

## What is left

**G32.** A payee's gateway takes the first hold with a UETR and sealed details for the payment. References are public to validators, so another bank can get there first. To skip holds with false messages would not help, since that bank can seal a true one for a cent.
A payment would have to be known by its UETR and its payer's bank. Every pacs.002 would then have to name that bank, or it could accept the wrong payment, and that is worse than a rejection which both banks see.

Not covered by the day: a second currency, server-sent events, hardware modules, cut links, power losses, and a cosigner that fails.
