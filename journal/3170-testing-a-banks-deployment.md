# Testing a bank's deployment, and its gateway as a service

A tester who had not written [the gateway's server](3160-a-gateway-as-a-service.md) or [`epochal bank`](3161-a-bank-from-one-file.md) followed the guide, read both, and ran them under faults.

## The guide

Six commands of the bank's own took it from nothing to `ACSC`, on one machine beside a localnet. The guide did not say that the second signed paper has another name, or how to replace a key. It now does.

## What was wrong

Most were about taking a right away. Each mechanism revoked correctly, and something beside it gave the right back or held the revocation up.

| Bug | |
|---|---|
| [D1051](bugs/D1051-a-revoked-caller-could-finish-an-order.md) | A body that came after the revocation was paid |
| [D1052](bugs/D1052-one-token-file-held-up-all-revocations.md) | One bad token file held up all revocations |
| [D1053](bugs/D1053-the-bank-undid-revocations.md) | `epochal bank` listed a revoked credential again |
| [D1054](bugs/D1054-one-invitation-counted-twice.md) | One invitation counted twice |
| [D1055](bugs/D1055-a-mistake-in-bank-toml-raised-no-alert.md) | A mistake in `bank.toml` raised no alert |
| [D1056](bugs/D1056-the-trail-missed-orders-and-repeated-lines.md) | The trail missed orders |
| [D1057](bugs/D1057-a-stranger-could-open-4096-streams.md) | A stranger's streams |
| [D1058](bugs/D1058-bank-apply-failed-while-it-waited.md) | `apply` failed while it waited |

For D1053, searching the operator's latest requests would have needed no file. It was not chosen, since it sees only 64 requests, and nothing of the node's own list.
For D1057, renewing the 8 KiB with each answer would have spared probes too, but a stranger that reads no answers could then have gathered all its streams again.

## What held

- Sixteen callers paid without a pause through a changed password, ended sessions, a caller added and one removed, a crash of PostgreSQL, and a frozen primary whose standby was promoted. 3,784 orders moved 3,784 cents, and 7,581 calls left 7,581 lines. Only the frozen primary gave any 503, and its slowest order took 19 s.
- Six first runs of `apply` at once made each key once. A moved folder, with a space and a quote in its name, went on. A copy that lacked a node's, a cosigner's or a client's key was refused.
- Of 30 ways to save or mistype `bank.toml`, each gave the same bank or a message with the cause.

## What is left

- Another node's `node.json` among a gateway's papers replaces the first endpoint of its profile. The guide says to guard that folder.
- A new `name` in `bank.toml` changes nothing once the bank has been admitted, and no step says so.
- All the systemd units run as one user.
