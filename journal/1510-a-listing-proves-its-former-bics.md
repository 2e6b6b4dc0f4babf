# 1510. A listing proves its former BICs

**Problem (G33).** [1470](1470-a-payment-keeps-its-bics.md) judged each ISO 20022 message by the BICs of its time, but the gateway's store learnt those by watching the directory.
A test deleted the store after a change of BIC, and a payment that had been delivered and settled then read as `withheld`. A gateway that was down across a change rejected true payments for the same reason.
It was the second fix to one mechanism, and the cause was the same: the verdict had an input that the log does not fix.

| Option | Verdict |
|---|---|
| Never change a BIC | It needs no history. But banks merge and are renamed, and a governor's slip would be for good |
| Check no BIC, and overwrite the agents with today's | No verdict would change, but the delivered documents would, and a sender's lie would go unreported |
| Put both BICs in the request, for the ledger to check | 22 bytes in each payment. Expiries, answers in JSON and statements' lines carry none, so they would still need a history |
| Search the log for the governors' motions | No feed has them, so a new store would read the whole log. It would still lack the BICs of genesis |
| Chain each change to the one before, in its outcome | It has no bound, but each link needs an old entry, which a node may have pruned |
| **Keep what each change replaced in the listing** | Chosen |

Only the last was built. Any directory that is no older than an event now gives the BICs of that event, with the proof that it had already.
The gateway keeps its last copy with the position that it covers, and reads another only when an ISO 20022 call meets a later event.

That deleted two tables of the store, and the read and the write that they added to each commit of events. The copier no longer reads the directory at all. The ledger's count of a BIC's revisions went too, since it is the length of the list.
A transfer touches none of this, and protocol 1 has no listings. None of it was timed.

`bench/day --restore --seed 4` still reconciles, with eleven restores and 1,655 messages in 150 s. Its BICs never change, so two tests of real processes change them.

## What it costs

A profile has a fixed slot, and a change takes up to 24 bytes of it. To drop the oldest would bring the fault back. So after 128 changes a member gets no other BIC, though the governors can still take its last away.

While no validator answers, a message that is stored but was never read can get 503, where the store alone used to suffice. It cannot be answered then anyway.
