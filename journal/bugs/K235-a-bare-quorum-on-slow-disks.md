# K235. Syncs of three seconds stall a bare quorum (open)

**Found by** a tester of disk faults, whose first receipt took 33 to 88 s. In the simulator nothing settles for 35 s, with 33 timeouts in the run, and every transfer settles in the end.

**Test.** `a_bare_quorum_keeps_settling_when_its_syncs_come_to_take_three_seconds`, which is expected to fail.

The same name covers single waits in journals 1040, 1105, 1450 and 1640 that were never traced. We did not try to repeat those, and they have no test.

**Cause.** The view in which the disks turn slow fails, and so does the dead seat's. A timeout is then signed again while it still waits for the disk, so the next leader's proposal waits for two syncs, and that view fails too.
From a proposal to its receipts takes four more syncs.

**What we tried.** These are the longest gaps with three seeds, in seconds. The test allows 24.

| | 0 | 1 | 2 |
|---|---|---|---|
| As it is | 35.3 | 18.3 | 24.5 |
| No ceiling on the time that syncs excuse | 27.4 | 18.3 | 24.5 |
| No timeout is repeated while it waits for the disk | 24.4 | 18.3 | 21.5 |
| Both | 24.4 | 18.3 | 21.5 |

The last two rows are from a later commit. Neither change was kept. The second is the one to go on with, but it falls short, and the scenarios of slow disks and networks have not been run with it.
