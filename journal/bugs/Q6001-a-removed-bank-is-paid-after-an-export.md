# Q6001. After an export, a removed bank can still be paid (open)

**Found by** a tester of the fixes, on 011facf1. It breaks P171, and is what the fix of [Z5007](Z5007-an-export-forgot-a-removal.md) missed.

**Harm.** Tier 2. A bank that the governors removed takes payments in the new network, and spends them.

**Steps.**

1. In a network of four, admit a fifth bank. It registers a client, opens an account, is paid 20.00, and bonds a stake from that.
2. The governors remove it. A payment to it is now `payee_removed`, even to an account that it opens afterwards.
3. Stop the nodes, make an export, and found a new network from it.
4. Pay the account that the export made for the removed bank's stake. That settles, and the bank's old operator key spends it.
5. Open an account with its old client key, and pay that. That settles too, and the same key spends it.

**Control.** The governors also freeze the bank's credits before the export, which then takes its keys away.

**Cause, by reading.** The fix changed only `carry_over` (disaster/src/opening.rs). `Export::opening` takes away the keys of a frozen member, and does not look at `ledger.removed()`. `Export::accounts` freezes no stake's account, not even that of a frozen member.

**Proposed fix, not built.** Freeze the credits of a removed or frozen member's stake accounts. Treat a removed member's keys as a frozen one's, and list its clients in `frozen-clients.csv`.

**Test.** It has none yet.
