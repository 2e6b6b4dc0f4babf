# I313. Across the upgrade, a recall with no id was dropped or doubled

A tester of the ISO 20022 fixes found it. A new recall in New York time got `ACTC` and was not delivered, and a repeat in Paris time came twice.

**Cause.** Release 02233261 did not seal the id of the assignment, so the gateway guessed by `CreDtTm`.

**Fix.** No guess can be right: the log and the store are the same whichever id the old recall had. A first fix guessed "new" and so doubled repeats. The gateway now sends nothing when it cannot tell, and answers `PDNG AM05` with the line of the old recall and the advice to give a new one an id.

**Test,** in `gateway/iso_doubts.rs`: `a_recall_like_one_from_before_the_upgrade_is_neither_doubled_nor_confirmed_in_doubt`. It replaces two tests that asked for opposite guesses from the same evidence, of which one was an expected failure.

**Cost.** Such a message needs a person, or a `CxlId`.
