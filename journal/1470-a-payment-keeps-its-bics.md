# 1470. A payment is judged by the BICs of its time

**Problem.** [1391](1391-iso-20022-without-a-store.md) made each delivered message a function of the stream of events, so that it is the same whenever it is read. But today's directory was a second input.
After the governors changed a BIC, a payment that had been delivered and settled read as `withheld`, and its pacs.002 vanished. A withheld payment was delivered once its false BIC came true.
The same check decides whether a pacs.028 gives a rejection's words, whether a camt.053 or camt.054 has a payment's details, and whether a repeated answer or recall is refused. Headers and statements named today's BICs too.

| Option | Why not |
|---|---|
| Believe any hold that was accepted | It leaves rejected and open payments, recalls, and the reverse case. And a hold can be accepted in JSON, unread |
| Store each verdict when it is first given | Each reading of the inbox would need a commit, and each kind of answer a record |
| Put two BICs in each event | A statement's lines come from proofs, and no index leads from a line to its event |
| Read the history of BICs from the governors' receipts | No call gives the BICs of genesis, so what a first change replaced stays unknown |
| **Store the directory's changes with the events** | Chosen |

Only the last was built. The commit that stores events also records the BICs that differ from the last known, for positions beyond all earlier events. Nothing rewrites them, and both sites read the same.

A directory that is a second old would do lasting harm here, since a payment under a new BIC would be withheld for good. So a commit with sealed details reads it afresh, before it takes the lock.
That is one call for each 64 members. Each commit also has one more read and one more small write in the store. None of this was timed.

An answer, a return or a recall may name the banks as they are, or as they were at any earlier event of its payment. A bank copies the agents from the message that it was given, and a repetition must get its first answer.

`bench/day --restore --seed 4` still reconciles, with twelve restores and 1,839 messages in 150 s. Its BICs never change, so that shows only that the history survives kills and restores.

## What is left

**G33.** The store learns of a change only by seeing the directory before and after it. One that is built again judges all that it reads again by today's BICs.
For the same reason, a gateway that was down across a change rejects the payments that came meanwhile under the old BIC. Their payers have the money back, and that answer does not change.
The cure is for a listing to prove its earlier BICs, each with its position. That changes the ledger's state, and would replace the store's history.
