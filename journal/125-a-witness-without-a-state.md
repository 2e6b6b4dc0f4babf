# 125. M7: a disaster dropped a transfer that a witness's log held

**How it showed.** Two of four were lost. One survivor had the whole log and one flipped bit in its state, and the other a whole state that lagged. The only plan to be had took `--accept-loss`, and dropped a saved transfer.

**Cause.** A report took its certificate and its blocks from the ledger, so a node without one reported neither. Nor could its entries reach the other survivor.

**Fix.** A report takes those from the log. A node without a state adds its last entries, and whoever works out the plan executes the ones that it lacks. They are first held against the log root of a commit certificate or
checkpoint of the committee, so a false report still adds nothing.

Having such a node serve its entries to peers was considered, and is not enough. A replay aims at the newest commit certificate, which after a crash under load can be beyond the end of every log.

**Tests.** `a_transfer_that_a_survivors_log_holds_is_kept_although_its_state_is_damaged`; `a_survivor_that_lags_executes_the_log_of_one_that_has_no_state`, under load and across a close; and
`reported_entries_that_no_quorum_certified_go_into_no_plan`, which catches the planted bug `reported_entries_go_unproved`.

**Cost.** A report has one more field, and such a report is as large as its entries.

**Left.** The survivor with the state must be within one close of the end, since a report holds one checkpoint. Beyond that the plan is refused, and nothing is dropped unasked. [500](500-a-laggard-several-closes-behind.md) has since fixed that.
