# Two gateways that share no store

## The problem

A tag is seen only after its request has run, and the ledger runs sequences in any order. A gateway could sign several orders before it learned that a stranger had the first one's sequence.
With two stores, 23 to 42 of 200 keys were paid twice (J202). A dump that is loaded under an idle gateway does the same (G201).

## Options

| Option | Verdict |
|---|---|
| The ledger refuses a request whose signer has not seen the latest fence | It needs a new protocol version |
| The first request of each group must win its sequence before any other goes out | It needs nothing of the store. But it adds a round of consensus to most orders, and lets one group go in each round. It was not built |
| A sequence that follows from the key | The window has 2^19 sequences, and the floor passes no gap |
| **A store signs only above a fence of its own** | Chosen. It costs nothing while there is one store |

A fence already voids all that any gateway may have signed. The fault was that a gateway went on above anyone's fence, and took any proved floor as room to sign.
Now a store records each fence before it is sent, and goes on only above those. A floor above its counter shows a stranger. So the ledger in effect refuses a signer that has not seen the latest fence.

Two stores then fence each other out in turn. Each waits up to half a second at random, so that one gets its orders through. No safety rests on that wait.

## The model

`spec/handover/src/gateway.rs` has two gateways, one key, 11 sequences, a step of 2, and one loss, restore or copy of a store. It was written before the code.
It holds with one store (1,145,880 states) and with two (525,454), and also held with 13 sequences. Each of its seven planted faults gives the key two entries. It checks no progress, and has no call-offs.

`UnseenRestore` is the one assumption about the store: a running gateway must learn that it went back. The counter does not show that to a gateway which was idle.
So each signing transaction reads when PostgreSQL started and which transaction wrote the identity row, which any loaded dump changes. A gateway also fences after any failure of a signing transaction.
A server whose memory and disk are rolled back together, with no connection broken, under a gateway that has signed nothing since the snapshot, would pass unseen. Only the second option covers that.
