# 3440. One way in to the ISO 20022 desk

## The problem

The desk decides from the stream of events, which trails the ledger. Each branch chose for itself whether to catch up first, and testers found six that chose wrongly: A5001, A5002, A5005, I5004, I5018 and I5020. Three of them lay beside an earlier fix of the same kind.

## The options

| Catch up | Verdict |
|---|---|
| In each branch that needs it | That was the design. Each new branch is a new chance to forget |
| Only if a sibling may have acted | A gateway cannot know that. `draw_level_with_store` was this guess, and caused A5005 |
| To the gateway's own last receipt | It costs no question, and fixes a lone gateway. It leaves every bug that takes a sibling |
| Only if the key turns out to be used | A new pacs.008 would cost nothing more. It would miss a hold that another program placed, and an answer has no such key |
| Always, once for each call | Chosen |

A `Sender` can be made only by `Sender::at_head`, and every transaction is carried out by a `Sender`. It comes to the head again only after its own order or look-up, or after an earlier transaction of its message about the same payment. The inbox needs no such view, since it judges each event as of its own position.

A view cannot close a race. So what must hold between calls at once rests on a key ([I5020](bugs/I5020-a-uetr-paid-through-json-and-iso-20022.md)), or is judged again as of its entry ([K5016](bugs/K5016-a-withheld-status-was-said-to-be-passed-on.md)).

## What it costs

The wait is one question to the endpoints, which each ask a quorum, and then a read of the feeds if the log has gone on. It takes no entry. All the transactions of a message share it, and so do all the calls that wait at one time. A question begins every 5 ms at most.

| Call | Rounds of consensus | Waits for the head at 2f0f3bd6 | Now |
|---|---|---|---|
| A new pacs.008 | 1 | 0 | 1 |
| Its pacs.002, by UETR | 1 | 0, and a read of a shared store | 1 |
| Its pacs.002, by `TxId` | 1 | 1 | 1 |
| The repeat of a held payment | 0 | 1 | 1 |
| The repeat of one that has ended | 0 | 0 | 1 |
| A return, a recall, or an enquiry about what the bank sent | As before | 1 | 2 |

While the ledger is down, or the events lag by over 10 s, every transaction gets `PDNG`, and no order is stored for it. Before, a new payment was stored and sent later. Its sender must repeat it in either case.

The added time was not measured, since the machine was too busy for a figure to mean anything. `bench/iso20022` gives it.
