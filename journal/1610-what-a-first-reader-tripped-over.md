# What a first reader tripped over

The documents had just been halved, and their commands are tested, but mostly on a localnet. So a model that had not seen the source followed
them on loopback. It founded four banks with cosigners and TLS, ran two gateways, replaced a validator, wiped another, and audited the log.

No money went wrong. The gateway answered 8,721 payments of a cent through the handover and the wipe, each with 200, and the slowest in 0.24 s.
The payee then held 87.21. A repeated idempotency key, a repeated pacs.008 and a repeated payroll each paid once.

## What tripped

| Where | What happened | What changed |
|---|---|---|
| Replacing a disk | Without `keys/`, the node said `observing, ready` for nine minutes, and `--wait-until whole` printed nothing. It looked like a bug, but no rekeying is allowed within an hour of genesis. A close by the governors ended it | The runbook says to ask for that close |
| A gateway with no `decryption_keys` | It started without a word, and withheld a pacs.008. The payer's gateway answered `PDNG` to a repeat of its own settled payment. Both blamed "this key", though they had none | It warns at its start, and both pages name the key |
| Funding | The runbook's currency has no issuer, so the recipe for funding was refused | The runbook says how to name one |
| A credential | The runbooks suggest `EPOCHAL_HOME`, which `credential` reads as `--home`, so the page's command failed | The page says to unset it |
| Joining | A bank that was already admitted was told how to get admitted | `join` says that only without invitations |
| No profile | The message did not mention the node's home | It does |
| SECURITY.md | "Sits", "rival" and "bare quorum" were not explained. A key "serves one epoch", and further down may serve two | The glossary and the page |

The first three have one cause. A localnet comes with an issuer and encryption keys, and has one governor at hand, so a page that works there can leave out
what a real network lacks. Refusing to start a gateway without keys was the other option, but plain payments need none.

## Left as it was

- Neither the status nor the log says that a node lacks its voting key, or when it may ask for another.
- A receipt says `pays 250` for 2.50 euros, with no unit, since the entry names no currency.
- `genesis founder` refuses a cosigner on its own machine by naming a setting in `config.toml`, and not its own flag.
- A new network's status notes `can run protocol version 2` beside every member, though it already runs that.
- The storage library logs `Finished ingestion writer` among the node's own lines.
- A payroll with a column of names is refused, with a message that names the column.
