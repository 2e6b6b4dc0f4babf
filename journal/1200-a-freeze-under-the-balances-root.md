# 1200. The governors' freeze comes with the balance, under the same root

**Problem.** S56: an account that an SDK returned showed only its bank's freeze, so it looked free while the governors had frozen the bank. [1054](1054-proving-a-governors-freeze.md) had left it so
to spare the busiest read.

| Option | Verdict |
|---|---|
| The SDK makes the command's two further calls, and remembers the first, since a client's member never changes | It costs a round trip, and it is wrong. The proofs have different roots, and a node chooses both: it can show the balance from while the governors' freeze held, and the freeze from after it was lifted. If the bank froze the account in between, the answer is one that never held. The command and the console had this fault too |
| Put the freezes at a fixed address | It changes the state of every network, and the owner's member must still be proved |
| **Send the three leaves with the balance** | Chosen. One answer, one root, and no change to the ledger or to `Balance` |

The leaves are the state's header, the owner's window and its member's record, 1.7 KB each. The ledger proves each once for the reads that it answers together, a batch carries each once, and the Rust SDK verifies each once.
An answer that lacks them is refused, so a node cannot hide a freeze by silence. `governors_freeze` is gone from the SDKs.

Four tests have a node replay its first balance. They now replay its leaves too, or the answer would be refused as forged before its age was looked at.
