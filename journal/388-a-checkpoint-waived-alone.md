# 388. X13: a lost checkpoint could be waived only with every entry before it

**How it showed.** Every node lost one checkpoint and no entry. None was whole again, so no leaver was released and no disk could be spared. The only way out was to waive the log from position 1, after which
new disks need not fetch those entries, and leavers erase them.

**Cause.** Checkpoints were waived only by a range of entries that began at position 1.

**Fix.** The motion `WaiveCheckpoints` waives those before a position, and no entry. The ledger keeps it as an empty range, so the state's layout is as it was. To let any range waive the checkpoints before it would
have needed no motion, but would have given up checkpoints that nobody had lost.

**Tests.** `a_checkpoint_that_all_have_lost_is_waived_and_every_entry_is_still_held` and `checkpoints_are_waived_with_no_entry_and_whatever_ranges_lie_round_them`.

**Cost.** One more motion, in all three SDKs. The checkpoints before the lost one are waived with it, since no digest leads to them. Nodes keep those that they have.

**A fault in the test.** `a_checkpoint_that_all_have_lost_is_waived_and_no_entry_is_lost` failed once on a loaded machine. Too little had been logged for the checkpoint's segment to be sealed, so two nodes found
it there again and rightly served it to the rest. The test now waits for that segment to be sealed before it deletes the file. Its demands are the same.
