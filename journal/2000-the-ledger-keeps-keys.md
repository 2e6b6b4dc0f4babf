# 2000. The ledger keeps idempotency keys

**Problem.** Outboxes searched the log for their keys ([1760](1760-an-outbox-reads-its-keys-from-the-log.md), [1900](1900-only-a-nonce-is-a-tag.md)), and testers still had them pay twice (K209, S313, S315). No client can see another's request in flight. `spec/handover/src/outboxes.rs` finds that in four moves.

| Option | Why not |
|---|---|
| Keep tags only near the floor | The model pays twice, since a request can wait for any time |
| The same, with a signed statement of how far the signer has read | Safety would still rest on the search, so a waiver or a busy signer would stop keys (S318, S319), and an old `--sign-to` file would be refused |
| Constant state: refuse a signer that has not seen another writer's latest key | The same, and each key of one host would spoil all that another has signed |
| Keep tags as notes of the member's | A table of notes has a last segment, which one client could fill for good |
| Treat every nonce as a tag | The gateway and hardware keys would grow the state, and the gateway repeats its nonces |
| A proved read of a tag | It takes a new call and proof in three SDKs, and would show a client its neighbours' slots |
| **Keep every tag in one tree, and answer a repeat with the first sequence** | Chosen |

Only the last was built, and only it and the first were modelled. The model also showed that a call-off must be recorded under the key before it is reported, and that a void which is meant for one key must not call off whatever else wanted its sequence.

A payroll must know what was paid before it checks the funds, and a return before it gives up. They ask with a late void, which uses no key up.

**The state** grows by 50 to 80 bytes for each key. Any sender can cause that, as it can by opening accounts, so the governors' quota of accounts bounds a member's tags too. A quota of their own would have changed the formats of genesis and of two motions. The state is on disk behind a bounded cache, and no queue is added, so P41 holds as it does for accounts. A refusal for the quota records nothing, so another folder could pay that key once the quota is raised.

**A wrong guess.** The plan was to delete the search on networks that begin with version 3. But 02233261 can pay on such a network, and S316's script does just that. So the search stays, for keys with no tag, and ends where the folder first saw version 3.

**What it costs.** A request with no tag costs the ledger one comparison. A keyed one is 8 bytes longer. `transfer_cost`, changed to tag its two million requests, took 12.3 and 13.4 µs for each, against 2.5 and 3.0 µs untagged, and had 94 bytes of effects against 58. That was a development build on a crowded machine, with the state in memory. The tree is not read ahead, so beyond the cache a keyed request also waits for the disk. A new payroll takes one more entry, for its question. Readers of the log must be upgraded before the network moves to version 3.
