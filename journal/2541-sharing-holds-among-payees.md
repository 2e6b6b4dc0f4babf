# 2541. The room for holds is shared among payees

**Problem.** After 100,000 unanswered payments to one bank, which took 20 s, a payment to a healthy bank was rejected for good ([L704](bugs/L704-a-silent-payee-stopped-all-payments.md)). At 200,000 a second, half a second of sound holds fills that quota too.

| Option | Verdict |
|---|---|
| A larger quota alone | It only puts the failure off |
| A fixed quota for each pair | The network's table has 2^24 slots, which is 745 for each pair of 150 members. Traffic is far too uneven for that |
| **A payee may have as many as there is room left** | Chosen, and the only one built. It is the dynamic threshold of Choudhury and Hahne, needs no setting, and lets one busy payee use half |

**The first design was not enough.** With a quota of 4,000,000, nine payers of one silent bank would fill the network's table, which took 168 members before. So the rule is applied a second time, to all the holds to one payee against the table.
That alone would let a few payers shut everyone out from a victim. So a quarter of the table is divided evenly among the pairs, and the second rule does not touch it.

These figures come from the rule itself, in the tests of `hold_shares.rs`, with 150 members:

| Case | Open holds that are allowed |
|---|---|
| One bank to one other | 2,000,000, or ten seconds at 200,000 a second |
| The same bank to a third, once every bank has flooded the second | 1,000,000 |
| Any pair whose payer has quota left, whatever the others do | 186 |

**Cost.** A hold reads its payee's client and changes two counts when it is placed, and changes them again when it ends. A transfer does nothing more. The counts take four bytes a pair, which is 91 KB for 150 members and 4 MB for a thousand.
They are laid out in square shells, so that none moves when a member is admitted. Holds that are open at the upgrade are marked as uncounted, so the move needs no pass over the table.

`Quota::default()` keeps its 100,000, since a genesis file that leaves the number out must give the same network as before.

## What is left

Payees that fall silent one after another, each once the last has filled its share, halve the room each time. It takes 22 of them to use it up.

A block still expires 512 holds at most ([K503](bugs/K503-over-512-holds-are-due.md)). So 2,000,000 that are due at once take 3,907 blocks to go back, and count against their share until then. None can be accepted meanwhile.
