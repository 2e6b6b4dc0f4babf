# 1803. What testers tried on 02233261 and on the first fixes, and their leads

Each find has its file in [bugs/](bugs). This entry keeps what held, and what nobody has followed up. A lead was seen once, or only read in the code.
The machine was crowded throughout, so few limits of time were judged.

## On 02233261

| Tester | Found | What held |
|---|---|---|
| The core, with a record held against the promises | N301 to N304 | 38 minutes with 785 closes and 203 rounds of faults. 25 runs with TLS, tokens, a liar, pruning and faults of the disk, which had 215 joins and 35 evictions. No fork, lost receipt or wrong read. The checker caught 10 of 10 planted faults |
| The clients and connectors | Q301 to Q310 | 12,721 payments with TLS, SoftHSM and 55 faults. 1,839 orders through six failovers of PostgreSQL. The treasurer's page in Chromium |
| The operator's tools | U301 to U309 | 53 rounds of full file systems, S3 with 1,315 faults, and a disaster with open holds and queues |

That record did not exercise the gateway, upgrades, disasters, power loss, wrong clocks, raw streams or heavy load. No run has lasted an hour.

## On the fixes

Every tester of a fix broke it, and about half of the finds were faults that the fix had brought.

| Tester | Found | What held |
|---|---|---|
| The gateway | G311 to G316 | 4,129 keys of every kind through voids, dumps, restores, changes of key and upgrades. No sound folder was refused in 114 kills |
| ISO 20022 | I311 to I316 | 1,302 UETRs that raced at two sites through 26 restores. 10,000 rejections outlived a lost store |
| The outboxes | S311 to S322 | 30 payrolls through 147 kills and damaged outboxes |
| The operator's tools and access | R311 to R320 | `migrate` took 13 originals and refused 9 copies. `spare` passed in a sound network that was half upgraded |
| Salvage and parity | C311 to C314 | 21 storms with rot at every node, and 8 in a network that was half upgraded |
| Netting and protocol version 3 | L311 to L314 | 4,900 random requests through mixed releases, the move from version 2, restarts and state syncs |
| The later fixes, to clients, archives and the gateway's database | V311 to V314 | 8,479 keys through 13 failovers of PostgreSQL under load, five of them behind PgBouncer |

## Leads

**The gateway**
- After a lost store, a look-up by key gives 404 for a paid order of 02233261 that had its caller's reference. One that 02233261 called off is paid if it is repeated, and a payment that it rejected can settle. The log has no trace of these.
- An order that waits for its caller's word after a 409 does not count as overdue.
- An idle gateway whose key was replaced is healthy until its first order. A dump of format 1 under a running gateway gives 503 until a restart.
- A key that had its outcome got 202 again once, in an upgrade with kills.
- A site of 02233261 can still number events after the other has migrated a store that had none.
- An answer to a hold may get 503 for ever if the store is lost and no caller has its account. Events wait if the `Queue` entry of a netted payment was waived.
- A rollback of PostgreSQL's memory and disk that breaks no connection would pass unseen at an idle site.
- Behind PgBouncer in transaction mode, every order got 503 while the load lasted.
- Behind Pgpool-II's balancing, reads go to the standby. With signatures of 0.25 s, a group of 32 orders outlasts the limit on an idle transaction.
- The page's limits leave out the treasury, which may sweep every account.

**ISO 20022**
- A caller without the account can still end a UETR with a message that has another flaw. A stranger's valid pacs.008 still answers an enquiry that gives only its UETR.
- A recall with one `CxlId` is delivered twice if its assignee is spelled with 8 and then with 11 characters.
- After an upgrade and a lost store, a new partial return for the amount of an old one gets `RJCT`.

**The clients**
- A payroll that 02233261 left unfinished through E201 still makes the next like file exit 0 with nobody paid.
- A sealed request that 02233261 stored gets its receipt for another text of the same length.
- The check of a payroll's funds counts a credit in another currency, and is skipped if its first 1,024 rows were paid as a short batch under the key.
- On a new folder, a finished payroll that has grown is not refused, and a paid key exits 1 if the profile has a wrong scheme.
- Python's `refusal_of` and Java's `Bundled.Result` say "made" of the receipt of a void or a fence.
- A fast enough signer can outrun an outbox's reading. A key is unknown if the very same payment, with that key's reference, is older than the folder.
- Three listed members can decline a call that the client's own endpoints have failed. Restarting a PKCS#11 module ends the host program's other sessions.
- An outbox passes over a sequence on the last decliner's word that it is forbidden, so a liar might hide a paid key. A bundle that is declined for good is sent for ever.
- With a lapsed credential, the one validator that still takes it is believed alone. Python was declined once after all four certificates had changed.

**The ledger and access**
- Refusals still tell whether a hold's number is open, which bank an account is at, and whether two accounts share an owner.
- No resolver knows `MAX_NETTED_CREDIT`, and a `Queue` of 2^63 or more is taken and can never settle. A flooder whose key is rotated, and not revoked, keeps its slots. One client may fill 62% of the queue, and not a third.
- One client can fill its bank's table of pins with false `ProvePayment`s, and so stop its returns.
- Within another bank's share, a credential is sure of 160 KiB and not P110's 2 MiB. Many members with 256 credentials each could pass a node's limit of open files.
- A home that is restored whole from a snapshot takes a revoked token until it has caught up. A node that lags gives a final 401 to a newly listed token. `credential --out --home` for another bank counts as the node's own.

**The log and the operator's tools**
- A page that nobody can mend shows in the log and not in the status, and serving it to a peer closes the ledger. Mending a page from peers has run only in the simulator.
- An unread sector of `bridges` is remembered as read. `whole` does not find rot that nothing has read yet. Members do not check that public volumes have parity.
- Replacing a public archive never ends if the old one is dead. A publisher finds rot only by its own samples.
- Validators report a gap that nobody can fill while their own archive holds it, if the manifests are gone.
- After `waive-checkpoints`, an export of the log and an audit from genesis fail for good.
- On a full disk, several commands leave an empty file that blocks their rerun. `disaster sign` says "Approved" with a retired operator key.
- `join` with a plain token writes a profile whose status is the sponsor's. `migrate` may refuse a joiner that has never voted.
- Two networks that start on one empty archive at once can both take it. Neither `verify` nor `backup` checks `senders-*`.
- Three runs with a whispering liar ended with a leave still waiting.

**The tests**
- The outside checker's client changed its route after K236, whose 31 s were never reproduced. `bench/day` no longer sends recalls with no id.
- The upgrade's tests pass `migrate --moved`, since their homes come from an archive. No test runs the runbook's own command on an original.
- `slow_machines_stay_prompt_when_a_region_freezes_in_a_roll_call` went from 1.97 s to 2.69 s with the fix of A204, against its limit of 2.5. It has 2.28 s under protocol version 3, whose genesis draws other leaders. Three other seeds moved by under 0.2 s.
