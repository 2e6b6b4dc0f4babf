# K233. SIGHUP kills a node that is still being loaded (open)

**Found by** a tester of the command, in journal 1095.

**How it showed.** A reload within 2 ms of a start killed the node.

**Cause.** A signal has its default action from `exec` until the program sets a handler.

**Fix.** None is possible in the program, since the loader runs before its first instruction. Only the parent can close the window, as `nohup` does. Nothing has been written by then, and the unit restarts the node.

**What the project starts is now safe.** The unit reloads with SIGURG, which does nothing until there is a handler. `localnet`, and a node that starts itself again after its clock was set back, block SIGHUP for the new program, which unblocks it once it has a handler.
In the image the node is process 1, to which the kernel gives no signal that lacks a handler; we did not test that.

**Tests.** `the_units_reload_spares_a_node_that_is_being_loaded_and_is_heard_by_one_that_runs` and `a_program_starts_with_sighup_blocked_and_its_parent_goes_on_without` pass. For any other parent, `a_reload_that_comes_as_a_node_starts_does_not_kill_it` raises the signal from the loader, and is expected to fail.

**Cost.** None.
