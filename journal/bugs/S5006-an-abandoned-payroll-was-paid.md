# S5006. An abandoned payroll was signed again, and paid

**Found by** a tester of the clients. It broke P265.

**How it showed.** Two parts were signed and not sent, and another host took their sequences. So they could not be voided. The run with a past deadline then signed them again with no deadline, and paid 1,976 rows.

**Cause.** A request that is signed again keeps its first deadline. So a past deadline stopped only the parts that had never been signed, and the guide left the rest to voids of sequences that nothing named.

**Fix.** Once a run's own deadline has passed, it calls off the key of each signed part before it would send that. A part that has settled keeps its receipt. Abandoning is now one step, and holds on every host.

**Not taken.** Signing a lost part with the earlier of two deadlines would still send a part that had kept its sequence. Having `void` call off a key whose sequence is gone would stop that key in place of the one that the user means ([S5008](S5008-a-voided-key-paid.md)).

**Cost.** At most two more entries for each signed part of an abandoned payroll.

**Test.** `test_an_abandoned_payroll_pays_no_part_that_was_signed_and_never_sent`.
