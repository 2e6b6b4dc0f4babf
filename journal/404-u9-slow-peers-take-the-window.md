# 404. U9: slow peers took a state sync's whole window

A fault in the fix for [D4](188-d4-dawdling-servers.md), which left chunks their shared timeout.

**How it showed.** Each Byzantine peer answered for a chunk later than the last time, up to 29 s. A sync that takes 3 s took up to 268 s with 49 such seats of 150, and 449 s with 97 such keys of 100.

**Cause.** Their answers raised the timeout, and they were still asked in turn. An honest peer gives its place in the window back at once, so all the places came to be theirs.

**Fix.** A peer with which a request has stayed open for over a second is asked for a chunk only when no other has room. It takes up to 26 prompt answers to undo that, and reconnecting does not.
A timeout for each peer would not have helped, since each can stretch its own. The two cases now take 11 s and 125 s.

**Test.** `peers_that_stretch_the_timeout_for_chunks_do_not_take_the_window`.

**Cost.** None while all peers are prompt, or all are slow. Each Byzantine key can still hold two chunks at a time, and slow ones get whatever the prompt ones have no room for.
