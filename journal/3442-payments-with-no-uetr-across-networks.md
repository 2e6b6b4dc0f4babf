# 3442. Payments with no UETR across networks

## The problem

Such a payment's key follows from its bank's number, which an export changes ([A5006](bugs/A5006-a-sepa-payment-paid-again-after-an-export.md)). What a used name hashes to must never change, and the new ledger does not know the old numbers.

## The options

| Option | Verdict |
|---|---|
| A key from the client and the `TxId`, with the old key asked too | Every such payment in every network would take a second entry and round. It would still need the old number for the old key |
| Former numbers in the genesis | It is exact, even after gateways of 2f0f3bd6. It changes the genesis and the state, and does nothing for networks that are already founded. It is the next step if the gap below matters |
| Go on deriving from the first number | No question for each payment, but the payee derives from today's number, and so do gateways of 2f0f3bd6 |
| Ask under every possible number | The old network's size is unknown, and each question is an entry |
| `PDNG` for every message that is older than the network | It misses a repeat with a new time, and holds up for good what never reached the old log |
| A tag of the client's for each number that it has used | Chosen, with the row above where no tag is found |

A tag holds one bit, and an export drops the request that used it. So numbers are marked in rows of 16, and a bank marks each row up to its own. A reader stops at the first row that is not marked. For the 150th member that is about 170 questions, once in each process, and only after an export.

An inherited tag cannot change, so the look-up under a former number races with nothing.

## The gap

A gateway marks its number when it first sends a payment with no UETR. If no gateway of this release did so in the old network, only the message's own time protects it.
