# 2610. Trying to move money with a message that says not to

A tester who did not write [the table of verdicts](2530-a-verdict-for-every-element.md) tried it on real processes, with about 150 kinds of message. `xmllint` checked over 800 of the gateways' documents against the official schemas, and all were valid.

## What broke

| Bug | What happened |
|---|---|
| [I731](bugs/I731-another-banks-id-read-as-settled.md) | A payment that was refused read as `ACSC`, because the debtor's bank in a reference was ignored |
| [I732](bugs/I732-a-test-message-moved-money.md) | A message marked `TEST` moved money |
| [I733](bugs/I733-a-flawed-advice-used-up-its-uetr.md) | A flawed advice or copy used up its UETR |
| [I734](bugs/I734-an-old-hold-outlasted-its-limit.md) | A hold that 486dc0ef had placed settled after its `RjctTm` |
| [I735](bugs/I735-a-group-that-counted-a-rejection.md) | A group's status accepted, though it counted a rejection |
| [I736](bugs/I736-a-command-gave-up-before-its-timeout.md) | `trust show` did not wait through a halt, which failed one run of `bench/day` |

## What held

- **Time limits.** Nothing settled late through a halt, a killed gateway, a lost store and repeats, and each payment got a final `RJCT`. That was so beside nodes of 486dc0ef, at version 4, and for holds that were open during the move.
- **A removed bank** could not be paid by ISO 20022, JSON, the command, the queue, a return, a counter-transfer or an earlier hold. The resolver left its payment out and settled the rest.
- **The cut-off.** The next date was refused before it, and taken 0.07 s after it. Both banks' value dates agreed.
- **Two silent payees** took 30 and 15 holds of a quota of 60, and 25 payments to a third all settled.
- **Races.** Five answers were sent at once to each of 30 holds, half of them near their limit. Each payer was told of one end, and each status came once at most.

## What stays, and is now in the guide

- An `OrgnlTxId` alone finds only payments that came with no UETR. If one bank's payment has a UETR and another's has the same `TxId` and none, such an answer reaches the second. Noticing that would take an index by `TxId`.
- `?account=` and `?expires_in=` do nothing to a return.
- A `PDNG` that loses the race with its hold's end reaches the payer as `withheld`, while its sender is told that it was passed on.

## A value date in the bank's own zone

One reproduction wants `ValDt` to be the asking bank's calendar date, on a network whose day ends at midnight UTC. For one business day it wants the 9th at 02:00 UTC, from a bank at −11:00, and the 11th at noon, from one at +14:00.
No rule that gives a business day one date can do that, with a zone in the ledger or without. Only the message's own date or the caller's offset could, and then the two banks of a payment would book it on different days, or a payer could back-date it. So nothing was changed.

## The changed tests, read a second time

- **Enquiries** in `iso20022.rs`, `iso_status.rs`, `iso_doubts.rs` and `iso_whose.rs`: each `ACSC` that became `PDNG` is the refusal that closed Q408, and the same test still gets `ACSC` by naming the delivery.
- **The expiring payment** has three seconds in place of one, since they now count from the message. It still must expire.
- **The header's size** counts eleven tables, which are all that it has. Each of the five smaller bounds is one that the ledger enforces.
- **The simulated trader** with a quota of 3 keeps `QuotaExceeded` within reach, and the other keeps 6. No expected outcome was dropped.
- **The flows and the page** lost only the parameter `since` and the word midnight.
- **`bench/banking/forgetting.py`** now repeats a message against its last answer that has no `PDNG`. That is stricter, but for a message that never got such an answer.
