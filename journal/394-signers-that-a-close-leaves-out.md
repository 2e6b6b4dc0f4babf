# 394. X20: a plan with accepted loss counted signers that an unseen close had left out

**How it showed.** In an attack on [the fix for X10](385-a-close-that-no-survivor-saw.md). The survivor had seen every request, and its plan passed while another committee went on with the log, in two ways. A bank that asked to join after the
roll call had opened outweighed the one newcomer that the close then seated. And a member that the governors had evicted counted as staying, when all the others left.

**Cause.** The signers were weighed as they sat and by their latest requests. A close goes by what its roll call froze, and takes the seats of the evicted and the removed unasked.

**Fix.** The signers count with the least of three sums: as they sit, as the open roll call has them, and by their latest requests. One that is evicted or being removed counts for nothing. The rule is now the ledger's, beside
the seating that it depends on. `spec/handover/src/unseen.rs` checks it over any number of closes, and fails without either half.

**Tests.** `a_join_that_missed_the_roll_call_does_not_outweigh_the_committee_that_it_seats` and `an_evicted_member_does_not_outweigh_the_committee_without_it`. Each catches a planted bug that is the old rule.
`a_member_that_is_being_removed_is_sure_of_no_stake` has the removal.

**Cost.** In those cases a plan with loss needs more signatures, and at worst those of every member that has a bond.
