# 385. X10: two committees could each adopt a plan

**How it showed.** One member went down after four newcomers had asked for the seats. The committee was replaced, and a disaster took the other leavers and two newcomers.
With `--accept-loss`, that member drafted a plan that knew nothing of the close, and the newcomers drafted their own. Each side's operators signed once, and both plans passed.

**Cause.** A plan needed approvals only from the committees that its reports showed. With too few witnesses, a close can be missing from all of them.

**Fix.** With accepted loss, the signers must also be a quorum of any committee that the pending requests could give. They count with the lesser of their sitting stake and the stake that they have asked for,
and all others with their bonds. `spec/handover/src/given_up.rs` has the rule, and forks without it. [X11](386-requests-that-no-survivor-saw.md) is what remains.

**Test.** `leavers_that_missed_the_close_cannot_recover_without_those_who_asked_for_their_seats`, which catches the planted bug `an_unseen_committee_need_not_approve`.

**Cost.** While changes are pending, such a plan needs more signatures: seven of eight if four members replace four. A member that has bonded much for a seat and will not sign can hold it up.
