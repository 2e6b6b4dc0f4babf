# 403. U8: a node that was starting again lost a SIGTERM

A fault in the fix for F11.

**How it showed.** A node's clock was set back, and SIGTERM came while its first run was ending. It started again and went on, so its supervisor would have had to kill it.

**Cause.** Each run listened for signals by itself, and what one had heard was gone with it.

**Fix.** The process notes the signal in a flag, which is read after each run and again once the next is listening. Before the process replaces itself, the signal is made fatal.

**Test.** `a_node_that_is_told_to_stop_while_it_starts_again_stops`.

**Cost.** One more dependency, `signal-hook`.
