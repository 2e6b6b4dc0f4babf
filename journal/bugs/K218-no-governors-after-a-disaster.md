# K218. Without governors, members wait for a lost one for ever (open)

**Found by** a tester of the ledger, as [S50](../890-no-governors-after-a-disaster.md), and shown by a tester of the operator's tools.

**How it showed.** A member came back after a disaster, answered six roll calls, and got no seat.

**Cause.** Lost members are seated together, and only the absent one or the governors can end that wait.

**Fix.** None is possible in the ledger. The log is the same if the absent member is honest and kept out, so any rule that seats the others also lets in [a minority that returns first](../533-a-minority-that-returns-first.md). A plan that named new governors would be a new power. An export founds a new network, and loses nothing.

A second reader checked that against the marked test. There members 0 and 1 survive, 2 returns and 3 is absent. If 2 is Byzantine and keeps 3 out, it had a quarter of the stake, and seating it alone gives it a third.
So any rule that passes the test lets an attacker within the bound halt the network.

**Test.** `members_return_after_a_disaster_that_took_the_governors_keys` is expected to fail.

**Cost.** None.
