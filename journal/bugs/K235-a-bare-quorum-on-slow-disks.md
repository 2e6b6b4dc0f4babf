# K235. Syncs of three seconds stall a bare quorum (open)

**Found by** a tester of disk faults, whose first receipt took 33 to 88 s. In the simulator nothing settles for 35 s, with 33 timeouts in the run, and every transfer settles in the end. The cause was not traced.

**Test.** `a_bare_quorum_keeps_settling_when_its_syncs_come_to_take_three_seconds`, which is expected to fail.

The same name covers single waits in journals 1040, 1105, 1450 and 1640 that were never traced. We did not try to repeat those, and they have no test.
