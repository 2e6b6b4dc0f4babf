# 2550. One of a client's endpoints and a quorum may vouch for it

**Problem.** On separate machines, 130 small validators of 150 were restarted, with under a quarter of the stake. The log went on, and no client got a receipt for the 93 s that were left.
By [360](360-enough-endpoints-must-vouch.md), a client believed nothing unless half of its endpoints had lately vouched. The network counts stake, and the client counted heads.
The simulator ran the SDK's failover but not its polls, so no test saw it. Nine real validators show it: with five killed, who had 15% of the stake, 3,315 of 9,200 payments settled with no receipt.

**The rule.** Half of the profile is enough, as before. So is one of the profile's endpoints with a quorum of the last vouched committee, until that committee's epoch is overdue.
In the same run of nine, all 9,200 now get receipts, and the longest gap is 0.9 s on a crowded machine. `spec/handover/src/vouching.rs` removes each condition in turn.

| Option | Verdict |
|---|---|
| Weigh each endpoint by the member that it says it belongs to | It restored service in a trial. One forger could claim every seat (`ClaimsCount`) |
| Take the directory that the sender proves, as a new client must | Retired keys can sign any directory, so this is the same attack |
| A quorum alone, with none of the profile | Members that the client never chose could deceive it (`QuorumAlone`) |
| No limit in time | A client that slept for a week would believe a committee that retired six days ago (`OverdueQuorum`) |
| End the poll once a quorum has vouched | The forgers would only have to be faster than the honest nodes (`QuorumIsNotChallenged`) |
| **One of the profile, a listed quorum, an epoch that is not overdue, and 3 s for everyone else** | Chosen |

**What it gives up** is in [K214](bugs/K214-retired-members-stand-in.md). A client cannot tell the outage from a quorum that has just retired and has cut it off from everyone else.

**Waiting for everyone has a price.** A new process whose profile is half frozen waits up to 4 s in Rust, and 6 s in Python and Java. A client in use polls ahead of need, and does not wait.

**When is an epoch overdue?** No checkpoint states the epoch's length, and a node's word for it would let one liar shut the second way or hold it open. The rules are in the state's first leaf, so the client has that proved once in each epoch.
A credential that only pays could not call `GetRecords`. It may now for that leaf, which every proof of a sequence showed it already.
The grace must cover the roll call and the next poll, or a client would be stranded at each close. It is the epoch's length, between a minute and the hour that the ledger itself allows for an overrun.

**A file of its own.** A field in `NAME.endpoints` would have made the last release ignore that file, and forget which endpoints had departed. That file may also come from another profile, which one forger could be all of.
So `NAME.term-E` is for one set of endpoints, and names the listings and the checkpoint that their own poll vouched for.

**A wrong guess:** that the new rule would replace the stand-ins for departed endpoints. It needs one live endpoint of the profile, and an epoch that is not overdue. A daily job whose banks have all moved has neither, and works today.
So those stay. What went is the list of usable endpoints and the count of those that ever took the token, since every endpoint now counts ([S503](bugs/S503-a-credential-that-lapsed-before-its-first-use.md)).

**Beside the rule.**

- The rule, the poll and its schedule are pure (`client/src/vouching`), and the simulator runs them with `--profile`. It is not the default there, since the simulated clients do not ask who holds a log, and so would get no receipts in a halt.
- A node that is replaying vouches. It runs a second read gate, which takes its ledger to be as far as the certificates that it has seen. We did not let it go by the epoch in its peers' pongs alone: those that signed a close and missed its checkpoint still name the old epoch.
- A process asks once whether a log is held, on one connection to each endpoint. It was once for each client and each group of receipts, which made 3,600 connections a second in the run of nine.
- The pause after a failed poll grows with the endpoints that it asked, and a poll ejects those that it could not reach.
- A client that calls only its own endpoints still reads the directory, so that they count with their stake.
