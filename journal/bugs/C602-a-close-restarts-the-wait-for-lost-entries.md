# C602. With short epochs, a replay of lost entries never gives way

**Found** by following a lead from the storms of rot.

**How it showed.** In the simulator, a validator missed an entry that was then lost and waived. With a close every two seconds, it never caught up.

**Cause.** A replay gives way to a state sync once peers have lacked its next entry for 10 s. Each close began a new replay, and that wait with it.

**Fix.** A new replay takes over the time since which peers have lacked the same entry. A blocking set of the new committee must still say so.

**Test.** `a_replay_of_waived_entries_gives_way_to_a_state_sync_however_short_the_epochs_are`.

**Cost.** None.
