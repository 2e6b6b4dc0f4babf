# 816. N1: a validator that resumed from a snapshot of its memory signed again at once (narrowed, and open)

It is the third case of [139](139-c4-a-restored-machine.md).

**How it showed.** A validator helped to give a receipt, and was resumed from an earlier snapshot of its memory, with the right time. It helped a Byzantine validator to replace the transfer, though the honest witness was cut off for under six seconds.

**Cause.** The rules for starting ran only at a start. The hearing after [a stall](592-a-sequel-after-a-stall.md) is no help: it asks only which epoch it is, and the validator's own word counts at once.

**Fix.** A validator that finds that over half a minute have passed between two of its steps goes through the rules for starting again, with the whole wait, and takes none of its keys for fresh.
It is then as safe as one that was restored and booted.

**What remains.** A snapshot that is under half a minute old, or whose clock is set back with it until after the validator has signed, as a virtual machine's usually is. The validator is then in the very state in which it signed before, and gets the same messages.
The model has that as `restart/LeapIsIgnored`, and `nor_does_a_snapshot_of_the_memory` is still expected to fail. Two other signs were not built:

- Links that reset. A Byzantine peer keeps its own link alive, and the vote goes there. The others need only be cut off, and a cut resets nothing.
- A hypervisor's generation id. It is the hardware state that N1 asks for. Linux tells a process of a change only by an event, which races with the next signature, and no test on one machine could raise it.

**Tests.** In `old_keys_disk.rs`, `a_snapshot_of_the_memory_does_not_undo_a_receipt_if_the_clock_shows_its_age` fails without the fix. `a_bare_quorum_commits_within_ten_seconds_of_a_long_pause` holds the cost down.

**Cost.** A pause or a leap of the clock of over half a minute costs what a restart does: two views that it sits out, and six seconds in a bare quorum.
A limit of ten seconds was built first. It failed `a_node_with_a_backlog_keeps_within_its_allowance_through_an_outage`, in which a bare quorum must commit soon after a pause of 18 s.
