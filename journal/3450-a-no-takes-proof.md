# 3450. Under a key, exit status 1 takes proof

## The problem

Status 1 tells a script that it may pay again. It was the default for any error that nobody had classified, and testers found three that a second host can meet for a key that has paid ([S5002](bugs/S5002-a-damaged-profile-exited-1.md), [S5007](bugs/S5007-a-lagging-node-denied-an-account.md), [S5009](bugs/S5009-one-liar-denied-an-account.md)). Earlier rounds had each added one more class.

## The options

| Option | Verdict |
|---|---|
| Give those three errors a reason | The next one would be found the same way. A cut batch and a profile without `minor_units` were, while this was written |
| After any other failure, ask the ledger, and exit with 1 if the key is unused | It keeps status 1 for slips. But it takes an entry for each, and proves nothing about a request that another host has signed and not yet sent |
| **Exit with 1 only for a fault that is marked as the order's own** | Chosen. A forgotten mark costs a needless 4, and never a second payment |

## What is marked

A mark says that the same arguments would fail on every host.

- An amount with too many decimals, or in another currency than its account's.
- An account, a currency or a position that is absent at a quorum's head.
- An operation or a key that is malformed.
- A payroll that lacks funds or rights, after the ledger has said that its key is unused.

A flaw in a batch is not marked, since a disk may have cut the file. `--dry-run` still exits with 1 for it.
