# 1803. What testers tried on 02233261 and on the fixes, and their leads

Each find has its file in [bugs/](bugs). This entry keeps what held, and what nobody has followed up. A lead was seen once, or only read in the code.
The machine was crowded throughout, so few limits of time were judged.

## On 02233261

| Tester | Found | What held |
|---|---|---|
| The core, with a record held against the promises | N301 to N304 | 38 minutes with 785 closes and 203 rounds of faults. 25 runs with TLS, tokens, a liar, pruning and faults of the disk, which had 215 joins and 35 evictions. No fork, lost receipt or wrong read. The checker caught 10 of 10 planted faults |
| The clients and connectors | Q301 to Q310 | 12,721 payments with TLS, SoftHSM and 55 faults. 1,839 orders through six failovers of PostgreSQL. The treasurer's page in Chromium |
| The operator's tools | U301 to U309 | 53 rounds of full file systems, S3 with 1,315 faults, and a disaster with open holds and queues |

That record did not exercise the gateway, upgrades, disasters, power loss, wrong clocks, raw streams or heavy load.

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

## On 2d573863, which had those fixes

| Tester | Found | What held |
|---|---|---|
| The core, with a record held against the promises | A401, A402 | 61 minutes with a rolling upgrade, the move to version 3, two gateways and 489 rounds of faults. 34 runs of handovers with rot, power loss and wrong clocks, and 14 disasters. No fork, lost receipt, double payment or wrong read. The checkers caught 21 of 21 planted faults |
| The gateway and the SDKs | Q401 to Q417 | 4,320 keys and 360 UETRs through 65 faults behind PgBouncer |
| The operator's tools | U401 to U408 | Both upgrades, a rollback, a disaster across two releases, and 65 variants of a file of accounts |

That record found 97 promises held, 36 held in part and 6 broken. It did not exercise 26, and could not judge P61.

## On the fixes after that

| Tester | Found | What held |
|---|---|---|
| Timeouts | N421 | Seven runs of the lab with 12 lies, and six upgrades through the move to version 3 |
| N421's fix, evidence, and the tests that changed | N431 to N433 | Evidence through a restart, a state sync, a new node key, a full disk and a rollback |
| Keys on the ledger | S441 to S450 | 3,478 random calls in three clients, and 24 payrolls with kills |
| The gateway | G401 to G407 | 2,082 keys through 36 faults at two sites |
| The ledger, and leaps of the clock | L421 to L423 | 4,900 random requests replayed to the same roots across releases |
| Storage and seating | C421 to C427 | 38 kills with upgrades and rollbacks, and ten full disks |
| Trust, turns and payrolls | V401 to V407 | Four banks that waited at once to replace disks or move homes |

## On 5bb2b4e9

| Tester | Found | What held |
|---|---|---|
| The core, with a record held against the promises | A501, A502 | 39 minutes with 11 or 12 seats, 172 rounds of faults, 165 closes and a faulty S3. 12,451 calls of ISO 20022 through 124 restores or losses of stores. Four liars among 13 seats. No fork, lost receipt or wrong balance. The checker caught 15 of 15 planted faults |
| The clients and connectors | Q501 to Q509 | 5,966 orders, 2,035 payments of ISO 20022 and 163 payrolls through 136 faults and two upgrades |
| The operator's tools | U501 to U503 | 35 rounds of hot backups and kills, nine upgrades and rollbacks under load, and a disaster across two releases |

That record broke P72, P74 and P77 across an export, and P40 with four nodes on one core, which we take for O145. It did not exercise P20 and about a quarter of the other promises, mostly those about operators' tools and governance.

## On the fixes after 5bb2b4e9

| Tester | Found | What held |
|---|---|---|
| Payrolls, `whole` and `verify` | R501 to R507 | 61 rounds of overlapping runs, kills and lost outboxes |
| The gateway and the ledger | J501 to J504 | 2,098 reads through 19 faults, none of them stale. G502 to G507, G509, L503, L504, K223 and K224 were only read |
| Seating | [Three faults](2220-answers-need-the-cosigner.md#why-it-was-left-out) in a fix that was then left out | N411 on real processes |
| Salvage, public volumes and payrolls | C521 to C523 | 14 repairs among pruned peers and peers of 02233261. The cases of N432 and N433 themselves were not run |

## On 52de6fde

| Tester | Found | What held |
|---|---|---|
| The core, with a record held against the promises | A601 | 46 minutes with TLS, 346 rounds of faults, 272 closes, 32 joins and two evictions. 53 rounds with no room, inodes or open files. No fork, lost receipt, double payment or wrong answer. The checker caught 8 of 8 planted faults |
| The clients and connectors | Q601 to Q610 | An upgrade under load with 55 faults, seven failovers of PostgreSQL that lost writes, and the bundlers through 34 kills |
| The operator's tools | U601, U602 | The fixed parts of N432 in over 60 rounds, and of N433 in eight. 5bb2b4e9 lost an entry and halted under the same faults |

That record found 102 promises held and 40 held in part, and did not exercise 23, most of which the other two took. P61 missed its 2 s once, with 2.9, at a load average of over 100.

## On the fixes after 52de6fde

| Tester | Found | What held |
|---|---|---|
| Seating | Two small faults in a fix that was [left out for another reason](2431-a-second-attempt-at-n401.md) | Its runbooks, and six of the outside checker's scripts |
| The outboxes | S621 to S624 | Payrolls of up to 40,000 rows under an allowance |
| The gateway after an export | J601 to J603 | Two exports in a row, and 33,000 reads among nodes of both releases |
| Storage | C621 | 28 entries that rotted at every node came back, through kills and a rollback |
| The gateway after a waiver | J641, J642, J645, J646 | 1,943 orders on stores of 02233261, and events across two waivers |
| The outboxes, the repair of the state, the gateway and Python | Nothing | C603 on real nodes, and 6,962 requests through outages and cancelled calls. The fixes of J641, J645, J646 and J661 came later, and had no tester |

## Leads

**The gateway**
- A restored store's pending order stays pending if its entry was waived. It is not paid again.
- After an export, a payer gets `PDNG` for good for a hold that was open, though it has the money back.
- `queue list --account` and the page still list a payment whose key was replaced.
- A camt.053 or camt.054 that has the return of a waived payment reads that payment from the log, as the inbox did in [J645](bugs/J645-the-inbox-stops-after-a-gap.md), so it should give 503. It was read and not run.
- After two exports, a `no_store_in` that names the second network keeps the gateway from demanding the first one's store. It was read and not run.
- In a halt, a gateway gives 503 for an unknown account and 403 for another's, which shows that it exists. It was read and not run.
- Nothing ends a gateway's order that [waits for its caller's word](2441-leads-on-the-gateway.md) and is found to be a repeat, so it stays overdue.

**The log and the operator's tools**
- A node that is killed in its turn to stop, rolled back to 02233261 and later upgraded would start with that turn. It was read and not run.
- A node with `forget_pruned` said `BUSY` to reads for 40 s, with no fault under way.
- Twice, soon after a repair, a node that said `whole` gave a retryable `HISTORY_MISSING` for an early entry that was never damaged.
- With the file of bridges lost, a client was told that no receipt is left for an entry that was not waived, although restoring that file should bring it back. That was before a node could fetch a lost bridge, and it was not tried again.
- `verify` exits 0 on damage to `*.hashes`, `seams-*`, `open-parity-*` and a closed segment's last byte, all of which can be recomputed. After `waive-checkpoints` it can exit 0 with nothing proved, unless it is given a later digest.
