# 1061. Access ends with a removal

## The problem

In a trial, a bank left and the governors removed it. Its profile still read the other banks' balances and the log, and still paid. The removal shut out its
nodes, but the client API knew only the digests in `config.toml`. Credentials and roles are to move to the ledger, so the fix had to change no format and be easy to delete.

## Whose is a credential?

The first release wrote `NAME (16 digits of the node key)`, and nothing else.

| Option | Verdict |
|---|---|
| Match the bank's name | No. An applicant chooses it, and two members may share one |
| Match the digits with each member's present node key | Not enough. A member without a seat changes its node key at once, and would do so before its removal |
| Have the node write `member` into the config | No. The config may be read-only, or kept by other tools |
| Remember the ties in a new file | No. It is a format to keep for ever, and misses keys that changed before the upgrade |
| **Match them with present keys, and then with the seats of every checkpoint** | Chosen. It needs no state, and checkpoints are read only while a name is unmatched |

New lines also get `member`. What is left is a credential that was listed by hand, or that of a bank which changed its key before it ever sat. The node names those at a removal, and does not guess.

## When is it refused?

The API polls the replica's status once a second, as the health monitor does, so the replica is unchanged. Until the first status that has a ledger, members' credentials get a retryable refusal.
Otherwise each restart would let a removed member in. Waiting for `ready` was rejected, since the other banks need a node's checkpoints and receipts most when the quorum is lost.

The first version also refused a name that was listed while the node ran, until its next poll. A script that ran `invite` before the admission, and `join` at once, failed on that. Such a name is now taken at once.

An evicted member is treated alike, because `Remove` is refused for it, and it would keep its access for ever.

## Its payments

Refusing requests by their sender was rejected. One node that did not refuse would undo it, so it would be no rule, and the member must still withdraw its stake and pay out its customers.
The ledger has a rule for stopping payments, which is the freeze.
