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

## What it costs

`crates/client/examples/read_speed.rs` read a million accounts by Zipf's law, at one validator on a busy machine. These are microseconds for each read, as the range of three alternating runs of 17b2b700 (before) and 629717b5 (after).

| Owners | Reads at once | Elapsed, before | After | Node's processor, before | After | Client's, before | After |
|---|---|---|---|---|---|---|---|
| 1 | 1 | 230–264 | 251–322 | 134–147 | 140–176 | 64–72 | 93–97 |
| 1 | 256 | 13.5–18.5 | 13.5–21.5 | 6.0–6.9 | 7.5–9.2 | 9.7–10.9 | 10.5–13.4 |
| 1,000 | 256 | 13.2–16.3 | 19.3–21.0 | 6.2–7.2 | 9.4–10.7 | 9.8–11.0 | 15.7–16.5 |

So the fear of a tripled read was wrong: it costs a sixth more for a client's own accounts, and half as much again across many owners. The leaves' paths repeat one another's upper hashes, and a joint proof would save most of that. It was not built, since it would be a new
format in three SDKs for a few microseconds.

The first version read a cold owner's page on the executor's thread, in front of blocks. A read now waits for that page apart from them, as it does for its account's. That came after the runs above, and adds one look-up to each read.
