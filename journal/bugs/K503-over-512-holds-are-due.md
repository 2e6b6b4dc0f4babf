# K503. Holds expire late when over 512 are due (open)

**Found by** a reader who compared the promises with those of 1b93e7e4. P30 had gained an exception for it. The rule itself is as old as that release, whose page on the ledger stated it.

**How it showed.** Of 513 holds with one deadline, the first block after it expired 512.

**Cause.** A block expires at most 512, and the rest follow in the next blocks. None of them can be accepted meanwhile, but their money is not yet free.

**Why it is open.** No attempt was built. Holds from any number of blocks can fall due together, as they do after an outage. So a block that expired them all would have no bound on its work or its entries, which P41 and the audit's `MAX_BLOCK_ENTRIES` rely on.
The other way is to allow only 512 open holds in the whole network.

**Test.** `every_hold_expires_in_the_first_block_after_its_deadline_however_many_are_due` is expected to fail.
