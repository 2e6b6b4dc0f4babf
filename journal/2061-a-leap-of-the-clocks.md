# 2061. An epoch that overruns counts toward no delay

**The problem** is [K211](bugs/K211-a-clock-leap-releases-stake.md). To the ledger, a leap of a quorum's clocks looks just like an outage. Neither should count toward unbonding, since in neither could anyone send evidence.

| Option | Verdict |
|---|---|
| Discount each long step of block time | Only entries change the state, so the ledger cannot tell a step from a quiet hour |
| Count closes | Governors and validators can ask for early ones |
| Count at most two epochs' length for each close | A leap still gains that much, which may be the whole margin over the trusting period |
| Discount at the close alone | A `Withdraw` gets in while the roll call is open. The model calls that `CountsUntilItsClose` |
| **An epoch that is over an hour too long counts for nothing, from the moment that it is** | Built |

An idle log closes each epoch on time, and no roll call takes an hour. The same rule covers the life of evidence, and the delay of a change of key (L402).
Holds, queued payments and deadlines still end by block time, since ending early moves no money to anyone.

**What is left.** A leap that ends within an hour of the epoch's scheduled close cannot be seen in the log, and gains at most an epoch and an hour. By default that is 25 hours of a margin of seven days.
