# K503. Holds expire late when over 512 are due (open)

**Found by** a reader who compared the promises with those of 1b93e7e4. P30 had gained an exception for it. The rule itself is as old as that release, whose page on the ledger stated it.

**How it showed.** Of 513 holds with one deadline, the first block after it expired 512.

**Cause.** A block expires at most 512, and the rest follow in the next blocks. None of them can be accepted meanwhile, but their money is not yet free.

**Why it is open.** An outage can outlast every open hold, and P30 then asks one block for an entry for each. So a block must be allowed as many expiries as there may be open holds, and a fix must raise the first number or lower the second.

**The attempt** took the bound away under protocol version 3, and the marked test passed. With one member's default quota of 100,000 holds due, the block had 9.8 MB of entries and took 0.77 s, against 4 ms for 512. That was one run of a development build on a busy machine.
A view times out after 0.4 s, and one client can arrange such a block whenever it likes. By proportion, the quotas of 150 members would make a block of 1.5 GB that takes two minutes. That trades a late refund for a stall, against P15 and P41, so it was undone.

To lower the second number would allow 512 open holds in the whole network, and refuse programs that keep within their documented quota. To hold block time back until the expiries are done would keep P30's words, but would let requests settle after their deadlines had really passed.

**Test.** `every_hold_expires_in_the_first_block_after_its_deadline_however_many_are_due` is expected to fail. It used to run under protocol version 1, whose rules no fix may change, and now runs under the newest.
