# 2801. A gateway that stays bounded

Four things grew without limit: a list of open holds (117 MB and 11.6 s for 100,000), a statement, the queue of an overloaded payer (27 s and 1.4 GB), and the store. A fifth fault was an `OrgnlTxId` that could reach a stranger's payment.

## Lists

A default page would have shown released callers the first hundred holds as if they were all. So a call with no `limit` still gets the whole list, which is now written as it is read.

A hold's number is a slot that is used again, so the store's order is not the oldest first. An index by age would cost each acceptance a read, to find the row to delete. So pages go by number, and the whole list sorts 56 bytes for each hold before it reads their events.

## Shedding load

| Option | Verdict |
|---|---|
| A fixed number of calls in progress | The right number is 50 times larger for JSON on many cores than for ISO 20022 on one |
| CoDel on the signing queue | It sees one queue. In an overload of processors the wait is in the runtime, and with a slow network it is in the client |
| Little's law, on the calls in progress and the rate at which they have lately finished | Chosen. It needs no knowledge of what is short |

The rate decays during a stall, so with two seconds of patience a stall of 1.1 s would already refuse calls. Three seconds bear 1.7.

Nothing is refused in a backlog's first second. In a simulated overload of ten times, the calls of that second waited for up to 9.5 s, and all later ones for 3. A shorter grace would refuse a sudden load on a healthy network, whose first receipts take a quarter of a second or more.

## Pruning

The first plan was to refuse any cursor before the pruned mark. But ISO 20022 works everything out from events. A repeat of a pruned payment would have been told `ACSP` when it had settled, and a payee would have been given a UETR twice.

So the indexes stay, and a pruned event is read from the ledger again. No caller and no rule needs to know of pruning. The price is that the store still grows, by the rows of the indexes.

## Recovering at the start

A gateway waited for its first order before it fenced, because a localnet's gateway shares its client with the command. Every real gateway paid for that with a first order that waited, behind a `/health` that passed. The localnet now says that it shares its client.

## An id alone

One bank pays with a UETR and the `TxId` T. Another pays a cent with T and no UETR, and names the first bank as its debtor's. The payee's answer with T alone accepted the cent, and got `ACSC`.

| Option | Verdict |
|---|---|
| Demand the payer's bank or the delivery | SEPA's answers name only the debtor's bank, which is the sender's word |
| Index each payment as its event is copied | Every bank would open every payment once more, and older stores would lack the rows |
| An index with a cursor of its own, brought up to date when such an answer comes | Chosen |

The index only finds rivals. If it also found the payment, a return that was rejected under the derived UETR could later be paid under another key. Its rows are keyed by a secret of the bank's, since a plain hash of a `TxId` would confirm a guess to whoever reads the store.
