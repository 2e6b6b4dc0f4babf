# 2531. What an ISO 20022 message is about, and what the other bank is told

## An enquiry means what the bank sent

[Q408](bugs/Q408-a-strangers-valid-cent.md) was open because a pacs.028 could mean a payment that was received or one that has yet to arrive.

| A received payment answers an enquiry that gives | Verdict |
|---|---|
| Its UETR (486dc0ef) | Any bank can send a cent under that UETR |
| Its ids or its amount | Any bank that knows the UETR knows those |
| The payer's bank in `InstdAgt` | An enquiry about a payment *to* that bank looks the same, and that bank knows the UETR best |
| The id of its delivery | Chosen. The ledger gives that id, and no sender can |

The third would have broken fewer callers. It lost because the enquiry that it leaves open is the most usual one.

An enquiry about a return must give the `RtrId`. Answering by the return's `MsgId` is not possible, because a return may be repeated in new messages and the log has none of their ids. Answering with the only return that has settled would tell `ACSC` for a second that never arrived.

## A payment with no UETR

The sender's gateway derives one from the bank's number and the `TxId`, and writes it into the document before it seals it. So the payee's gateway, the statements and the keys are unchanged, and a gateway of 486dc0ef can receive it.

- A BIC in place of the number would pay a repeat again after the BIC changed.
- SEPA's ids are unique for each debtor's bank, which may be one that the member serves. Hashing that BIC too would need it in every later message, where it is optional. So such a clash is refused with `AM05`.
- A validator can test a guess at a `TxId` against the reference. A keyed hash would stop that, but the payee must compute it too, and keys are rotated and lost.
- An index by `TxId` would be the connector's first table of its own ([1391](1391-iso-20022-without-a-store.md)). Without one, an answer that names neither a bank nor a delivery costs one read of the store for each member. That was not measured with many members.

## Statuses

An acceptance carries its pacs.002 only if that says more than the ledger does. Sealing every one would add a sealing and an opening to each payment, for no information. A later status is a `Message`, keyed by its words, as a recall is.

| What the payer gets for `ACWP` | Verdict |
|---|---|
| `ACSC`, with `ACWP` as a reason | No released program breaks, and each still tells its customer that the money has arrived |
| Two statuses in one report | A pacs.028 has room for one |
| `ACWP` | Chosen, with a step in the changelog |

The payee's bank can seal any words. So one function, which both gateways call, decides from the ledger's state at that position which code may be told. A status that comes by itself is never told as `ACSC` or `RJCT`, so a program that books on those books once.

`bench/day --restore` found one fault in this work, 31 times in one day. A refused copy of an acceptance, repeated after the payment had settled, got `ACSC` with no word that it had no effect.

`ACTC` accepts only by a setting. In FedNow it is the acceptance. Elsewhere it says only that a message is well formed, and would settle payments that the bank has yet to screen.
