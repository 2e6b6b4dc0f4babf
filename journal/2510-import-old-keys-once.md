# Import old keys once, and search the log no more

This supersedes [1760](1760-an-outbox-reads-its-keys-from-the-log.md), [2001](2001-what-the-ledger-did-not-know-of-a-key.md) and [2400](2400-which-like-payments-are-doubted.md).

## The problem

An idempotency key had two owners. The ledger kept those with a tag, and for all others each outbox searched its client's log by likeness, in three languages.
Eight known bugs came from that search, and 2400 had shown that no rule of likeness can be right, since one log needs opposite answers. The search also ran on networks that had never had such a key.
A tester of sustained load measured 7,000 to 10,000 receipts a second, and a new folder timed out after 30 s behind 800,000 payments.

The folders have what the log lacks, which is each key's text. So `epochal outbox import` gives the ledger a tag for each, and the search is gone. `spec/handover/src/importing.rs` is the model.

## A request that still waits

| Option | What happens |
|---|---|
| Pass it over | Another folder pays the key, and the old bytes settle too. The model's `WaitingIsLeft` |
| Tie the key to its sequence, and let others wait for that. This was the first plan | A new folder signs under the lowest unused sequence, which is just that one. The key then gives a stranger's receipt, and can never pay. The model's `WaitingIsNamed` |
| Send it with a tag | The import would pay a `--sign-to` file that nobody has approved |
| **Take its sequence with a void that only asks** | The old bytes can never settle, whoever holds them, and the key stays free. A waiting file must be written again, as it had to be already |

Call-offs are sent last, because under version 2 one folder could see a key voided that another had paid (`CallOffFirst`). That is also why one run takes all folders.
If a receipt cannot be read, or is of an earlier network, the import adds 2^61 to the sequence. Such a key is unknown for good, and never gives a receipt that nobody has compared with its request.

## Who must take the step

A key that the ledger lacks may have paid, so no folder takes one until the tag of `\0imported` is used. The aim was to spare as many users as is safe.

| Rule that would spare more | Verdict |
|---|---|
| The network began with version 3 or later | Taken. The header's `version_revision` shows it only until the first upgrade, so every network of 486dc0ef would have lost it at version 4. The client then follows the checkpoints back to genesis, once, and uses the tag itself |
| This folder has only tagged keys | Unsafe. Another folder may have an old one |
| The client has no entry yet, or its sequence 0 came after the move | Unsafe. An old folder may have a request that waits, or one that settled above a gap. It would spare few too, since most clients open an account first |
| An export of a network that began with version 3 | Safe only if the export planted the tag for each client. That was not built, so the runbook has the step |

So on a network that began before version 3, a client that never used a key must still say so once, with `--no-old-keys`. That is the main cost.

## Hosts that were not upgraded

A wrong guess: 02233261 was thought unable to sign under version 3. Its real binary paid a new key with no tag on an upgraded network, after an import. The ledger cannot tell such a request from one with no key.
The import therefore first writes a line into `reserved` that this release cannot parse, under the folder's lock. 486dc0ef cannot parse it either, so a folder that it has used gets none.
That guards only the folders that the import is given. For the rest the step is to stop such hosts, and to replace the client's signing key if in doubt.

## What it costs

| | Before | Now |
|---|---|---|
| A new folder's first call, on a network that was never upgraded | One receipt for each past request | One read of the window |
| The same on any other network | The same, and 524,288 more sequences | That read, and one entry for the question |
| An old key | Nothing on the ledger | One read and one entry, once, and a tag for ever |
| A lost key with a nonce, from 486dc0ef under version 2 | It was found in the log | **It could pay again** if its folder was lost before the import, until [S702](bugs/S702-an-old-key-in-no-imported-outbox.md) was narrowed |

A keyed payment now needs nothing of the state once its folder has the file `ready`, which narrows [V74](bugs/V74-paying-without-a-sequence.md).
