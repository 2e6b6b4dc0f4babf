# 021: Statements, audits, and trying the documents

## Account statements

A statement needs a running balance, and the log does not hold one. Entries state neither the opening balances nor how
much a `SetStake` or a `Withdraw` moved.

| Option | Why not |
|---|---|
| Index the entries, and count back from today's proved balance | Wrong before any movement of stake |
| Have the replica hand over balances as it commits | It is on the voting path, and a newcomer never executes old history |
| Put each account's last position in the state, which would prove that nothing is left out | Every validator would pay for it on every transfer, and the formats would change |
| **Execute the log again, in an index that reads it as a client does** | Chosen. It needs `genesis.json`, and a second state |

Only the last was built. It keeps its state and its rows in `fjall`, in one batch for each page of the log, and syncs
nothing: what a crash loses is worked out again. It stores changed words over the pages of genesis, since whole pages
would be 8 KiB for each transfer. A row is a position and two balances; the entry and its proof come from the log.

One run, in a debug build, with four validators and the client on six shared cores: 500 batches of 1,000 transfers
among ten accounts, each with its own reference.

| | |
|---|---|
| The load | 6.2 s; a statement that reached its end was served 0.09 s later |
| Building the index again, the network's start included | 2.5 s |
| The index, just written, and that node's `data/` | 105 MiB and 20 MiB |
| Printing and verifying one account's 99,640 lines | 0.5 s |

Not measured: many accounts, lone transfers, or a state larger than the index's cache. The index is five times the log
here, and is never pruned. That is why it is off by default.

## Audits from a checkpoint

Outcomes cannot be checked without the state, and nodes keep no snapshots. So an audit saves the state at its last
checkpoint, and the next one holds that file against the checkpoint's root. The first audit must still begin at genesis,
or with someone else's file.

## What a new user met

- `openssl req -x509` makes a certificate that is marked as an authority. `curl` accepted it and the command did not.
  The guide now gives a line that works.
- The runbook left the certificate wherever the operator stood, where the systemd unit may not be able to read it, and
  did not say that joining takes a token and a `ca_file`.
- A new `config.toml` spelled out every tuning default, so no upgrade could have changed one.
- A lone validator timed out of more than a thousand views in the half second after SIGTERM, and logged each.

## A starved scout

`an_old_receipt_that_comes_during_a_stall_is_not_taken_for_progress` failed once on a busy machine, and then in 11 of 12
copies run side by side. A submission that was already waiting for every endpoint still claimed the scouts' turn, and then
sent nothing. Being the oldest, it was woken first, and so claimed every turn. It now claims one only if it has somewhere
to go. The test is unchanged, and 36 of 36 copies pass.
