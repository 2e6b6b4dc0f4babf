# N621. A restored node said that the ledger had another cosigner

**Found by** a tester of [N401](N401-a-stolen-home-answers-the-roll-call.md)'s fix, before it was merged.

**How it showed.** A node whose data was from before its bank replaced the cosigner showed `TROUBLE` until it had caught up.

**Cause.** The status judged the cosigner by a ledger of any age.

**Fix.** It does so only while the node serves.

**Test.** `a_node_whose_ledger_is_from_before_its_new_cosigner_reports_no_trouble`.

**Cost.** A node with no quorum does not report an unnamed cosigner.
