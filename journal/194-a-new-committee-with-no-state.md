# 194. M12: a wholly new committee in state sync shut out the only holders of the state

**How it showed.** Four newcomers fell behind at the close and chose a state sync. Ten seconds later they admitted only one another.

**Cause.** A node with no ledger had no contacts.

**Fix.** The trust file names the committee before the present one. A node with no ledger admits and dials those of its members that have no seat now.
A key that a sitting member has replaced is not among them.

**Test.** `a_new_committee_that_fell_behind_at_the_close_goes_on`.

**Cost.** A member that was removed at the last close can connect to a node for as long as that has no state.
