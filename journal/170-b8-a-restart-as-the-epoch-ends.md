# 170. B8: a node that restarts as an epoch ends denies saved transfers

Also A3.

**How it showed.** A quorum of the old committee had not heard the checkpoint, while the new one went on. A node that restarted then gave old balances and "not found", and declined saved requests for good.

**Cause.** It took the old quorum's reports as proof that it was up to date, though it had itself committed the close. Final declines did not wait for reads to be allowed at all.

**Fix.** A node that has committed the close before it has caught up stays catching up, and so challenges the next committee. If a checkpoint existed when it started, then a quorum had recorded the close's
commit, and one of its reporters proves that. `UNKNOWN_SENDER` and `WRONG_KEY` now pass through the [read gate](169-a4-one-read-gate.md).

**Tests.** `a_validator_that_restarts_as_its_epoch_ends_does_not_deny_a_receipt_of_the_next`, and `a_node_that_has_long_been_cut_off_does_not_decline_a_new_key`.

**Cost.** Such a node takes no requests until the next epoch begins. It still signs the checkpoint.
