# 241. R2: a recovery gave up a close that a survivor held, or kept its rival

Found in the fix for D12.

**How it showed.** A survivor had every block up to the close and the signed checkpoint, but not the last block's QC. The plan was refused, and `--accept-loss` gave up the close with the saved transfers in that block.

Another survivor held a closing block that had been certified and then abandoned. With `--accept-loss` the plan took that for the close. Survivors that had the signed checkpoint
kept it on their disks, under a recovery checkpoint that did not follow from it, and the committee that it had seated was not asked.

**Cause.** The branch was chosen by QCs alone. A signed checkpoint was looked at only if its epoch was later than the one reached.

**Fix.** The signed close decides. Reported blocks that end at its time are executed, and kept if they give its head, so a false block adds nothing. A closing block that gives another head is
rolled back, and the signed close is then given up [by the usual rule](126-a-disaster-just-past-a-handover.md), or the plan refused.

That rule had no model. `spec/handover/src/given_up.rs` is one, and each of its five weakenings is planted in the code. It shows why the committee that the close seated must approve: it could otherwise go on from the close.

**Tests.** `a_close_whose_blocks_a_survivor_holds_without_their_qc_is_kept`, `a_certified_rival_of_a_signed_close_is_not_taken_for_it` and `false_blocks_do_not_reach_a_signed_close`. For the rule itself,
`a_close_is_given_up_only_if_both_committees_approve` and `a_close_that_is_given_up_stays_so_whenever_the_power_fails`.

**Cost.** None in speed or formats. A plan may execute a false branch before it drops it.
