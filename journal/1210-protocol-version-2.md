# 1210. Protocol version 2 changes no byte of version 1

**Problem.** A bank's evaluation ended on four gaps: payments carried no details, anyone could return anything, a service could not be capped, and a gridlock could not settle. Clients also could not learn of a
bank that joined. All need new formats. A plain transfer must not get slower or larger, and the first release's history must keep its roots.

**One rule shaped the rest: no request has a second signature.** The first plan had co-signed legs and approvals. They would have needed a second path through batch verification, the compact encoding, the mempool,
the outbox and hardware modules, and a replay window for each co-signer. Instead, whoever must agree says so in a request of its own, and the ledger keeps a note of it. That costs a round trip, on rare operations.

| Question | Chosen | Rejected |
|---|---|---|
| A new operation under version 1 | It is skipped | A refusal is an entry, which old readers of the log cannot decode |
| Where new state goes | Fields after the header's last, whose defaults encode as zeros, and a table of profiles that grows on first use | A migration at the close. A larger `Member`, whose slot is full and whose prefix clients decode |
| Proving the directory | One digest at a fixed address, over a digest for each member | Proving the listings' own leaves: up to 17 proofs for one member, and the heap's layout in three SDKs |
| Who sets a BIC | The governors | The member, which could then take another bank's payments |
| Two members list one credential key | It has both roles | Unique keys let a bank squat on a key that it saw in a token. A proof of possession is a signature on the executor's thread |
| Keyed state | A hash table for each member, in segments that grow fourfold and are never rehashed. A look-up reads at most 9 buckets | One shared table, in which a member could aim collisions at another. Rehashing, which is unbounded work in one request |

**Cost to a plain transfer.** Its bytes, entry and effects are the same. It gains four predictable branches. `transfer_cost 100000 zipf`, cut to 200,000 transfers, ran 15 times each way in turn on one core of a busy machine.
The base is ba8e4480 with the tests for versions and details taken out. Both gave the same ledger head.

| Processor time for a request, µs: least, median, most | Base | With all of version 2 |
|---|---|---|
| One transfer | 1.59, 1.75, 1.99 | 1.52, 1.75, 2.05 |
| A hundred | 83.2, 95.1, 104.2 | 82.0, 96.6, 108.0 |

That is no difference that these runs can show. Counting instructions would have been sharper, but the benchmark's clock does not run under Valgrind.

**A wrong guess.** The close that moves to version 2 first recorded its own position, for [returns](1212-checked-returns.md). The recorded roots of the first release caught it. That close runs under version 1, so a
leaver that knows only version 1 would have reached another root. The first close *under* version 2 now records the epoch. Those recordings go on after the move, which the first release's nodes never did, so the test now ends a history there.
