# 553. Z12: forged commits are kept if the close that retired their keys is given up

It is what [551](551-forged-commits-before-true-blocks.md) left of Z11.

**How it showed.** An honest survivor holds a signed close, and no report has the entries or the blocks that lead to it. A Byzantine survivor reports other entries, with commit certificates
by the keys that the close retired. With `--accept-loss` the plan kept them. Blocks under a forged QC did as well.

**Cause.** A certificate was believed although the plan knew that its keys had retired.

**Fix.** Forged commits look just like true ones, and dropping both would lose saved transfers, so people must decide. In an epoch whose close is given up, a survivor takes the plan only if its last
certificate, which covers all before it, is in the survivor's own report or in one that its operator names with `--believe`. Otherwise `plan`, `check` and `adopt` refuse, and list the nodes that hold that certificate.
The plan does not record whom its drafter believed, so a Byzantine drafter decides for nobody. Changing the reports in a copy does not help either, since a believed one is signed by its node.
An operator without a ledger can check no plan, and relies on a survivor that has, as before.

**Tests.** `nor_are_forged_commits_kept_if_that_close_is_given_up`, and the random reports of [580](580-entries-that-the-reports-prove-together.md).

**Cost.** When a close is given up, a survivor that is behind the others has to name one of them, though all are honest. If no report in the plan has that close, nothing shows that the keys have retired. [675](675-a-close-that-is-left-out-of-the-plan.md) narrows that.
