# 1062. Statements on a new node

## The problem

In a trial, a newly founded network could not list accounts or follow payments. Someone had to copy `genesis.json`, edit the config and restart, and a joiner was never sent that file.

## Options

| Option | Verdict |
|---|---|
| Have `genesis install` write `[statements]` | No. A script that follows the first release's manual appends that table, and TOML refuses a second one |
| Switch the index on if the home has `genesis.json` | No. Operators keep that file there already, so an upgrade would start an index unasked |
| Answer lists and feeds from the validator's own ledger | It holds only their hashes, so this is a change of format |
| **Keep the files in `founded-from/`, and index if they are there** | Chosen |

An invitation carries the genesis, and `join` keeps it only if it gives the network's id, so the inviting bank is not trusted for it. Opening balances may be billions of rows, so they are passed as a file.

## The cost

The index executes the log a second time. That takes a core under load and disk that is never pruned, and validators now pay it by default. Its effect on the latency of a small validator was not measured for this change.
`--no-statements` declines it, and the fault tests give that, so that their workloads are what they were.
