# 1402. A second site

**Problem.** A bank that tried the product ran an observer, killed its validator, and needed six commands, three signatures of the offline key and two governors to vote again. `rotate-node-key` was refused, since the observer's key was "already in use". After a planned move the old node
logged "no quorum is voting", and paged its operator.

## How the standby gets the seat

| Option | Verdict |
|---|---|
| Both sites share the voting key and one cosigner, which lets one of them sign | It needs no close, so it could mend a lost quorum. But the cosigner is in one of the two sites. And the standby's record is always old, so restoring the cosigner alone would fork, where today it takes both machines ([1070](1070-modelling-the-cosigner.md)) |
| The same with a cosigner at each site, and a lease | Safety would rest on a timer |
| The ledger lists a standby's key, which may then claim the seat | A new right and a new field, for what a signed request does already |
| **The operator signs `RotateNodeKey` ahead** | Chosen. It restores the margin, and never a quorum |

No rule of voting, seating or trust changes, so the models do not either. A checkpoint gives a seat one voting key. The first site has the keys of epochs before the close, and the standby those after it, so no key is ever at both, whichever is paused or restored.

## Following before the promotion

The standby must follow the log under some key, and no two nodes may share one.

| Option | Verdict |
|---|---|
| An observer's key, and a restart under a second key | The command would have to stop and start a service |
| One key, with `RemoveObserver` and then `RotateNodeKey` | My first design. Between the two the standby is shut out, so the second must go through other banks, by a profile that nobody has used for a year. If they arrive in the other order, the rotation is refused and its sequence is spent |
| **`RotateNodeKey` removes the member's own observer itself** | Chosen, under protocol 2. It is those two requests in one entry, so it reaches no state that they could not |

So `promote` talks only to the standby's node, and trusts that node's latest checkpoint.

## Sequences

A request that waits for years needs a sequence that nothing else takes, and the command takes the lowest unused one. Reserving it in an outbox binds one folder only. The papers therefore lie above 131,072, at a place that follows from the standby's key, which also
lets the operator sign with no connection. An operator that signs that many requests voids them, and `standby check` says so. The promotion lies below the admission, since an SDK's signer goes on above the highest used sequence.

## Telling the old node

Peers refuse a key that the ledger no longer has, so a site that missed the close learns nothing from them. Letting it in as an observer would give the log to whoever has taken the site. Having peers say why they refuse would be a new, unproved message.
So a validator that has had no peer for a second asks the client APIs in its profile for checkpoints, and verifies those from its own. It changes only its status, its log and one metric, so a forged checkpoint gains a wrong message and no more.

## Measured

Four validators under 16 lanes of transfers, in a development build, with three such networks on two cores of a busy machine. These are single runs.

| | `promote` until the standby votes | Longest time without a receipt from then |
|---|---|---|
| First site killed | 1.3 s | 284 ms |
| Planned move, at the governors' close | | 112 ms |

Each drill then kills another bank, so that nothing settles without the standby's vote. On real processes an equivocation shows only if a node finds evidence of it. No simulated scenario promotes an observer.
