# A gateway that ordinary events do not stop

## The problem

A reader of other projects' bug reports stopped a gateway in four ways, each with a script: a changed database password, 1,100 idle connections under a limit of 1,024 files, an expired
certificate, and a webhook's receiver that answered 429. The node had met most of these long before. A bank's security review would also have refused a service with only static tokens,
no trail of calls, and a restart for each new token.

## Sharing the node's protections

The node's budget of descriptors, its lobby, its bound on pending connections, its places for guests, its rule for replacing a certificate, its watch on files, its page of metrics and its
rotating file moved to the crate `serving`, which both now use.

**The first plan was to copy the node's policy as well, and it was wrong.** A node closes a connection that shows no credential within ten seconds, and evicts the oldest first. But a gateway's
probes and its page's files show none, and a pool may warm its connections with `/health`. In the script, the oldest connections were the sound ones and the newest were the leak. So:

| A connection that | Gets |
|---|---|
| Has made no call | The node's ten seconds, among the pending |
| Has shown a credential | A caller's place, if need be that of the idlest connection of the address that has most |
| Has shown none | A stranger's place if one is free. Otherwise it is answered and closed, and displaces nobody |

Evicting at random would have kept each of the script's 32 sound connections with a chance of about one in nine. That was computed, and not built.

Some of the node's list was left out:

- Its HTTP/2 server, which is tied to credit for streams and cannot stop gracefully. Hyper's own guard against reset floods stays. The limit on what is read from a stranger was [shared later](bugs/D1057-a-stranger-could-open-4096-streams.md).
- Its refusal of a TLS key that others can read, and of TLS 1.2. Either would stop gateways that run today.
- Its advice in the clear to a caller that forgot TLS, and the expiry of tokens. A certificate gives an expiry.

## The pool

Any failed read emptied the pool, and a failed login was such a read. Now a call whose login fails waits for a connection that works. Its permit rests for a second, so the pool shrinks to
what works, callers are still served in order, and each missing connection is tried once a second. Shrinking the library's pool in place was the first idea, but its `resize` takes no permits away while the pool is
below its size.

That alone would have drained the pool slowly, since every transaction that ended early closed its connection. Such a connection is now rolled back, checked and kept.

## Reloading callers

A token is one swap of a table. A caller is more: its id must be on the ledger's roll before it orders, and its accounts' events must be copied before it reads.

| Option | Why not, or why |
|---|---|
| Build a new gateway inside the process | It is a restart in disguise, with a fence and the loss of calls in flight. And a revocation would wait for the ledger |
| Give a caller meanwhile what its old and new rights have in common | Its cursor would pass events of accounts that it had before and has afterwards, and it would lose them |
| **Take rights away at once, and grant them when they are prepared** | Built. A caller that loses nothing keeps its old rights meanwhile, and any other gets 503 |

Two mistakes came out in review. A typing error in `gateway.toml` held up the revocation of a token in another file, so the last sound configuration's files are now followed whatever the new one says.
And when treasury powers were added to callers, one that lost a power and gained an account in one edit kept the power until the account was ready.

## What the trail costs

A call formats its line and appends it to a buffer, which a thread writes ten times a second. Writing or syncing before the answer was not built, since a slow disk would then delay payments.

The measure was the gateway's processor time for a `POST` that passes authentication and admission and is then refused, over 64 connections of HTTP/1.1 on loopback, with one worker thread.
Each figure is of 51,200 calls, nine for each build, in turn, on a busy machine, and neither build had LTO.

| | Median | Range |
|---|---|---|
| Before, at 2f0f3bd6 | 16.9 µs | 14.7 to 19.6 |
| With the trail and the places, at a18035bd | 17.9 µs | 16.2 to 19.3 |

The difference is within the noise. A profile puts about 3% of that time in the trail's functions and its formatting, which is 0.6 µs of the 40 that a call may take at 25,000 a second.
A `POST` used to be authenticated twice, and is now once.
