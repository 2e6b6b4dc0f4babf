# 220. E6: a mistyped mark, or a forged position, stopped every later read

Also M14.

**How it showed.** After `statement 1 --after 1000000000:1`, every read and payment of that profile waited for a position that never came.
One answer under a retired key did the same.

**Cause.** A mark raised the highest position seen before anything was verified. And a position was kept without its epoch, so no checkpoint
could contradict it.

**Fix.** A mark, or an audit's starting point, is the least position of that one call. A verified position is kept with its epoch. Once that
epoch has a checkpoint, whatever lies beyond the latest checkpoint is disregarded. That loses nothing on the true log, where the checkpoint
is at least as far. It also frees a client after a recovery with loss. A position that a program gives to `has_seen` is its own word, and
stays.

**Tests.** `a_mistyped_mark_does_not_stop_every_later_command` and its likes in Python and Java, and
`a_position_that_only_retired_keys_vouched_for_stops_no_later_read` and its likes in all the others.

**Cost.** Each call of the Rust SDK takes two more uncontended locks. A client that was deceived recovers without saying so.
