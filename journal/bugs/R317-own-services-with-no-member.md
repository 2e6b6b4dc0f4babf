# R317. An upgrade shut out a bank's own services if a member stood removed

**Found by** a tester of the fixes to access.

**How it showed.** A credential that the last release had made and listed got 401 after the runbook for upgrades.

**Cause.** [The fix of K213](../1802-a-config-line-has-a-member.md) refuses a line that names no member, since it may be the removed bank's. Nothing in an older config tells the two apart, and the runbook had no step for it.

**Fix.** The refusal stays, since the other choice serves the whole ledger to a removed bank. Naming each line's member is now a step before the upgrade, in the runbook and the changelog. The last release has that command too, so the step also survives a rollback.

**Test.** `a_removed_member_loses_its_access_at_every_node_with_no_edit` shows the refusal, and that a line with a member in good standing stays.
