# K233. SIGHUP kills a node that is still being loaded (open)

**Found by** a tester of the command, in journal 1095.

**How it showed.** A reload within 2 ms of a start killed the node.

**Cause.** A signal has its default action from `exec` until the program sets a handler.

**Fix.** None is possible in the program, since the loader runs before its first instruction. Only the parent can close the window, as `nohup` does. Nothing has been written by then, and the unit restarts the node.

**Test.** `a_reload_that_comes_as_a_node_starts_does_not_kill_it` raises the signal from the loader, and is expected to fail.

**Cost.** None.
