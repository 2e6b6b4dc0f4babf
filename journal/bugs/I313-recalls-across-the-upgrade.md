# I313. Across the upgrade, a recall with no id was dropped or doubled

A tester of the ISO 20022 fixes found it. A new recall in New York time got `ACTC` and was not delivered, and a repeat in Paris time came twice.

**Cause.** Release 02233261 did not seal the id of the assignment, so `CreDtTm` decides. A time with no zone was taken for UTC.

**Fix.** It is partial. A time with no zone decides nothing, so the recall is sent.

**Tests,** in `gateway/iso_doubts.rs`: `a_new_recall_in_local_time_is_not_taken_for_one_from_before_the_upgrade`, and the expected failure `a_recall_in_local_time_that_is_repeated_across_the_upgrade_comes_once`.

**Cost and limits.** A repeat with no zone or a fresh time comes once more. No exact fix exists, since the old entry lacks what tells the two apart. A doubled recall does less harm than a lost one.
