# D505. A node that restarts by itself loses its turn to stop (open)

**Found** by following a tester's lead. One bank of four was told that it was spare, its node crashed and came back, and a second bank was told the same. If both then stop, the log halts until one is back.

**Cause.** A turn is in memory, and a restart is how it is given back.

**Why it is open.** A node cannot tell a crash from its operator's own restart. `a_turn_passes_on_when_its_node_has_restarted_or_has_given_it_back` gives it the same inputs as the marked test, and needs the opposite.
A turn on disk that only SIGTERM or `--end-turn` ends would change that rule. A reboot by force, or a restored home, would then keep every other bank from its maintenance until this one acts. That was not built.

**Test.** `safe_steps::a_turn_outlives_a_crash_that_comes_before_the_planned_stop` is expected to fail.
