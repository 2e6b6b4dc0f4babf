# Z5007. An export forgot a removal

**Found by** a tester of the ledger's rules and of access, on 2f0f3bd6.

**How it showed.** A payment to a removed bank was refused, and after an export the same payment was made. Nothing told the founders.

**Cause.** The export carried freezes, and was not changed when protocol version 4 stopped payments to removed members.

**Fix.** The accounts of a member that stands removed or evicted open with their credits frozen, and are in `freezes.csv` as the governors'. `old-directory.json` marks the member.

**Cost.** The freeze also stops payments between that member's own accounts, which a removal allowed. The custodian can lift it, as it can any freeze that an export carries. Founders must make their exports with the same release, as before.

**Test.** `a_removed_member_cannot_be_paid_in_the_new_network`.
