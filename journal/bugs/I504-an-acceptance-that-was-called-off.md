# I504. An acceptance that was called off could never be given again

**Found by** a tester of the gateway, as a lead.

**How it showed.** Every later pacs.002 of that caller got `ACSP` with `DS02`.

**Cause.** The key of an acceptance was its hold alone.

**Fix.** The key also has the `StsId`, as that of a return has the `RtrId`. To try again at every repeat would have undone each call-off, since a bank repeats whatever got `PDNG`.

**Test.** `an_acceptance_that_was_called_off_stays_so_and_one_with_a_new_id_settles`.

**Cost.** An acceptance with a `StsId` that failed under 02233261 counts as new if it is repeated after the upgrade, while its hold is still open.
