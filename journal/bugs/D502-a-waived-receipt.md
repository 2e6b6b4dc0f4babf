# D502. `receipt get` of a waived entry said to ask another node

**Found** by following a tester's lead. No node had that entry.

**Cause.** A node says the same of any history that it lacks, and the command passed that on.

**Fix.** The command then asks its endpoints for their status. If all that answer are whole and name a waiver, it says so, and says not to pay again. Its exit status and its reason stay as they were, since no proof shows a waiver. The API and the SDKs still give the node's words.

**Test.** `waived_statements::the_receipt_of_a_waived_entry_is_said_to_be_waived`.

**Cost.** That failure takes up to two seconds more for each endpoint that is silent.
