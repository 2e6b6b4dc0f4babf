# 273. U4: pings keep the read gate open for a ledger that lags

A variant of B9, which [272](272-u3-an-old-commit-opens-the-gate.md) left open.

**How it showed.** In the simulator, each turn of a node's executor took half a second. The node told a new client that a transfer which had been saved for ten seconds had no entry.

**Cause.** Pongs were held against the node's view, and not against its ledger. A node that holds every block never replays, so it followed the views, kept committing old
blocks, and had its pings confirm that nobody was ahead. The gate never shut, so its floor was never raised.

**Fix.** The time that pings vouch for counts only once the ledger has reached the position that was known to be committed when their answers were weighed. That goal stays
fixed until it is reached, so a node that is always a block behind a busy log still gets there.

A clock that was behind still added its error to the five turns, until [400](400-u5-a-clock-behind-the-log.md).

**Tests.** `a_node_whose_executor_lags_does_not_deny_a_saved_transfer` and `pings_do_not_keep_it_open_for_a_ledger_that_lags`. That the gate stays open otherwise:
`a_node_that_keeps_up_under_load_goes_on_answering_whatever_its_clock` and `pings_keep_the_gate_open_for_a_ledger_that_is_always_just_behind_a_busy_log`.

**Cost.** A node whose ledger is more than five turns behind serves no reads. If its clock is also far ahead, about half that lag can shut the gate, since it awaits one goal at a time.
No format changes.
