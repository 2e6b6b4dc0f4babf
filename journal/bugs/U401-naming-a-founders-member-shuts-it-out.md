# U401. The upgrade's first step shut a founder's own credential out of the other banks

**Found by** a tester of the operator's tools.

**How it showed.** In a network of the first release, each bank named the member of each line of its config, as the runbook says. A bank that had listed a service then had its `own.token` refused everywhere else.

**Cause.** The fix of R311 told a line of the first release from an invitation by its lack of a member, and the fix of R317 has operators add one.

**Fix.** The ledger decides, and no edit can change that. Only a bank that was admitted after protocol version 1 has invitations that end with its first listing. The node reads the checkpoint that ended that version.
Dropping the rule was considered, now that the ledger keeps revocations (L301). But it is all that ends an invitation which was revoked under 02233261. Changing the command would not help, since the step is done with the old one.

**Test.** `a_line_for_a_member_of_protocol_version_1_outlasts_other_listings_although_it_names_that_member`.

**Cost.** One checkpoint is read at each start. A bank counts as a later one if that checkpoint was waived, or if neither it nor any later member had a seat there. It must then list `own.token`.
