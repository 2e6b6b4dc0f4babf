# V407. R319 remained in the upgrade from 02233261

**Found by** a tester of the fixes to trust and to `spare`.

**How it showed.** Two banks waited at once, both were told yes, and the log halted.

**Cause.** A node of that release knows no turns. It goes by its margin alone, and an upgraded node counted such a peer as staying, since no upgrade could otherwise go on.

**Fix.** Nodes no longer speak wire version 7, so a node of 02233261 gets no link and neither side counts on the other. A running network of that release upgrades by way of 486dc0ef.
The special cases for such peers are gone from the turns, the read index and the command, which now never says yes without a turn.

**Test.** `a_member_of_the_release_that_took_no_turns_gets_no_link`. It replaces a marked test which applied that release's rule to today's status, and so could never pass.

**Cost.** A network that skipped 486dc0ef upgrades twice, or stops all its nodes for the upgrade.
