# 1400. Reading limits and the queue back

**Problem.** A bank could set allowances and approval rules, and no call showed them: the guide said to keep the receipts. `queue list` read the log from position 1. A treasurer asks "who can pay from this account?", so the answer must be
proved *complete*. A node that hid one allowance would hide a thief's.

The state keeps these as notes in a hash table for each member ([1213](1213-limits-on-spending.md)), under the hash of account and client. Nothing links an account's notes to one another.

| Option | Verdict |
|---|---|
| Prove one note by its key | It answers only for a client that the asker already suspects |
| Keep a list for each account in the state | A new format, and a write at every grant, for a rare read |
| Serve it from the node's account index | Each note could be proved, but not that none is left out. Nodes without the index could not answer |
| Replay the log | Complete, and as long as the log. It must also redo the ledger's counting of what was spent today |
| **Prove ranges of records, and let the client read the whole table** | Chosen. The state does not change, and the node learns nothing about notes |

A table's first segment is 4 KiB and has 64 slots, and each later one is four times as large. So a bank with a few dozen notes costs five calls: the account, its owner's member, the header, the profile and the table. The largest table is 22 MB, which is 684 calls.
These are counts, and nothing was timed. If banks come to have 100,000 allowances, a list for each account will be worth its format.

The calls are answered under different roots. That is sound only because no table, segment or note ever moves, so a note that lasts through the read is seen.

**The price** is that the SDK, which does not depend on the ledger, must skip over the header's fields to reach the table of profiles. A fixed record with that address would have been shorter, but changes every root of protocol 2.
The fields that it skips are those of protocol 1, which cannot change. A test reads through a header in which each of its lists and options is filled.

A queued note holds only a digest of its transfer, so the client fetches the entry at the note's position.
