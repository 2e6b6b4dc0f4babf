# N621. A restored node said that its key was stolen

**Found by** a tester of [N401](N401-a-stolen-home-answers-the-roll-call.md)'s fix, before it was merged.

**How it showed.** A node whose data was from before its bank replaced the cosigner showed `TROUBLE` until it had caught up. The text also offered to name a stolen key again, which would give the thief the seat.

**Cause.** The status judged the cosigner by a ledger of any age.

**Fix.** It does so only while the node serves. The text now says that a stolen key needs a new one.

**Test.** `a_node_whose_ledger_is_from_before_its_new_cosigner_reports_no_theft`.

**Cost.** A node with no quorum does not report a wrong cosigner.
