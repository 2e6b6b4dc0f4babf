# 2542. A removed bank is not paid

**Problem.** Nodes shut out a removed bank's gateway, and other banks went on paying it ([L702](bugs/L702-a-removed-bank-was-still-paid.md)).

| Where to refuse | Verdict |
|---|---|
| At the gateway, by the BIC | It misses account numbers, returns, netting, the command and the SDKs |
| The removal sets the governors' freeze of credits | A freeze lets earlier holds be accepted, and stops a bank from gathering its own money to pay it out. Readmission could not tell it from a freeze that was meant |
| **A test of its own, wherever an account is credited** | Chosen, and the only one built |

An evicted bank is shut out in the same way, so the rule covers it. While no member stands removed, a transfer only tests that a list is empty. Afterwards it also reads its payee's client, as it does while any member is frozen.
In `transfer_cost` with 2,000 clients in memory, five alternating runs took 3.02 to 3.41 µs with no removed member, and 3.14 to 3.50 µs with one. The medians were 3.24 and 3.34. That was a development build on a busy machine, so the difference is within the noise. Clients whose pages are not cached were not measured.

**The directory** could have had a field in each listing, but listings are hashed, so old logs would no longer reach their roots. The list of removed members goes at the end of the page and of the hash instead, and takes no bytes while it is empty.

A member that was removed under version 3 must be named from the move on. The close cannot change the digest, since nodes of version 3 execute it too, and an empty block cannot, since a replay lacks it. So the first block with an entry sets a flag in the header.
The refusal goes by the version and not by that flag, or a block that is replayed in pieces would give other outcomes.
