# 1054. Proving the governors' freeze from slots that nodes already serve

**Problem.** The governors' freeze is in the member's record, and a balance proves only the account's. So `balance --json` said that a frozen bank's account was not frozen.

| Option | Why not |
|---|---|
| Take it from `status` | That is one node's word, beside a balance that is proved |
| Mark each account | A motion would write millions of records |
| Add its proof to every balance | Three more leaves of 1.7 KB each on the busiest read. Sent only when frozen, its absence would not be proved |
| Move it to a fixed place | It changes the state of every existing network |

**Choice.** The proof of a client's window already holds its member's number. The proof of an operator's window holds a whole leaf, and so at least 192 bytes of the member's record, of which
the freeze lies within the first 178. Two existing calls therefore prove it, even at a node of the first release. The cost is that this much of a member's layout is now public, which the ledger's random histories check.

The command and the console make both calls for every account that they show. The SDKs have them as `governors_freeze`, and their `balance` is still one read, whose `frozen` is the bank's own.
