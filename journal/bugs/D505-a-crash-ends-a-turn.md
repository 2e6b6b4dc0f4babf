# D505. A node that restarts by itself loses its turn to stop

**Found** by following a tester's lead. One bank of four was told that it was spare, its node crashed and came back, and a second bank was told the same. If both then stop, the log halts until one is back.

**Cause.** A turn was in memory, and any restart gave it back.

**Fix.** The node creates the file `data/turn` before it answers that it has the turn, and starts with the turn if that file is there. A stop by SIGTERM or SIGINT, or `--end-turn`, deletes it. A backup leaves it out, so an empty or restored `data/` ends the turn too.

**Tests.** `safe_steps::a_turn_outlives_a_crash_that_comes_before_the_planned_stop`. `a_turn_passes_on_when_its_node_has_restarted_or_has_given_it_back` gave the node the same inputs and needed the opposite, so it now stops its node with SIGTERM and not SIGKILL.

**Cost.** Two syncs for each turn. After a forced reboot in its turn, a bank must run `status --end-turn`, and other banks' waits last until it does. They say why.
