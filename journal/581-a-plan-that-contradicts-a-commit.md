# 581. Z14: a disaster plan contradicted a commit that an honest survivor had reported

It was found by the random reports of [580](580-entries-that-the-reports-prove-together.md).

**How it showed.** The drafter lagged, and a Byzantine survivor had retired keys. Its commits, its close or one certified block took the place of entries for which an honest report held a commit certificate, in some cases
without `--accept-loss`. With that flag, a block that was certified and abandoned looks the same, and needs no forger. A drafter that had itself followed a forged close went on from there although a report held the true one.

**Cause.** The first certificate that the ledger could reach decided. Other reports were held against the plan only by their length, and by their checkpoints from the drafter's epoch on.

**Fix.** No plan is made if a reported commit contradicts it, or if two that can be reached contradict each other. The one exception is a commit that is ruled out by a close which the survivor holds itself.
A survivor's proved position must be reached by commits, and not by blocks that have only a QC. A close that a survivor has committed is not given up. Without `--accept-loss`, every reported commit must be reached.
The checkpoint that the drafter starts from is compared with the reports too.

**Tests.** `a_certified_block_does_not_take_the_place_of_a_commit_that_only_another_survivor_can_rebuild`, `a_close_that_a_survivor_has_committed_is_not_given_up_for_a_longer_log`,
`a_forgery_is_compared_with_entries_that_follow_another_reports` and `a_drafter_does_not_go_on_from_a_rival_of_a_reported_checkpoint`.
`commits_that_retired_keys_have_signed_do_not_keep_a_plan_from_the_true_close` used to demand that one report's close win over another's commit. The same reports arise if the close is the forgery, so it now demands a refusal.

**Cost.** One more way for retired keys to stop a plan until their report is left out. They can still add to the log after the last honest commit, if no report has the close that retired them.
