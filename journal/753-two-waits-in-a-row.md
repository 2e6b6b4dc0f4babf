# 753. O10: the waits of two validators of a bare quorum add up

Open. It is a cost of [139](139-c4-a-restored-machine.md), as [O3](349-a-wait-that-began-anew.md) is.

**How it shows.** With one of four validators down, two others were each killed and started at once, 4.7 s apart. The outside check saw a stall of 10.8 s, against its limit of 10.

**Cause.** Each waits six seconds for the missing seat before it signs, and the quorum needs both.

**Why it has no fix.** The second could only go by the first one's word that the seat has been missing. The first may be Byzantine or itself cut off from that seat, and then the second may have been rolled back
past a vote that only the missing seat knows of. That is C4. A shorter wait would only move the limit, and would widen N1. None was built.

**Tests.** In `old_keys_disk.rs`, `the_waits_of_two_needed_validators_do_not_add_up` is expected to fail. `a_bare_quorum_commits_one_wait_after_its_last_restart` shows that nothing else is added.
