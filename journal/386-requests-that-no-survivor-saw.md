# 386. X11: a plan from a ledger that lacks even the requests to join can fork the log

[1020](1020-no-log-goes-on-without-witnesses.md) closed it by deleting the option. Until then it was what remained of [X10](385-a-close-that-no-survivor-saw.md). `leavers_that_missed_the_requests_too_cannot_recover_alone` was expected to fail.

**How it shows.** As X10, but the one survivor of the old committee went down before the newcomers were admitted. It takes `--accept-loss`, and operators with over two thirds of the old stake
who sign although they have left.

**What was built.** X10's rule asks everyone whom the survivor's ledger knows to have asked for a seat. This ledger knows nobody.

**Why no rule can do more.** Take a second history, in which the same three machines burn just after the survivor goes down, and nobody ever joins. The reports, the plan and the approvals are the same bytes in both, and the
commands are offline. So a rule that refuses the first refuses the second, which is what `--accept-loss` is for. Nor can the later plan give way. The survivor may be any number of epochs behind, so that plan
would need a quorum of every committee since genesis, and the new committee may need no plan at all.

Nor would it do to ask the governors, or to refuse operators that have signed a request to leave. Governors are replaced too, and a committee can be outweighed by newcomers, or voted out, with no old operator's key being used.

Nor would an approval key that is erased when its member leaves. It must outlive the member's machine, so only the operator can erase it, and one that never learns of the close does not.

**How it was narrowed.** Only what an operator knows from elsewhere tells the two histories apart, and the runbook left it to each to remember. Now `disaster sign` reads the operator's trust file, asks the profile's endpoints for later checkpoints, and refuses a plan
that overlooks one, unless `--give-up` names it. A leaver saves the checkpoint that ended its seat before it switches off. So the fork needs operators with over two thirds of the old stake who each have neither that file nor an endpoint that answers, or who overrule the refusal.
`an_operator_that_has_seen_its_successors_seated_or_can_reach_them_signs_no_plan_that_overlooks_them` shows it on real processes.

**Cost.** Signing waits two seconds for endpoints that are down, and fails on a trust file that cannot be read. Retired keys can forge a refusal, which `--give-up` overrules.
