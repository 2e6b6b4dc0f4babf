# 224. F12: SIGTERM took 90 s while an archive was silent

**How it showed.** The node held its lock and its ports until the upload timed out, long after systemd would have killed it.

**Cause.** It joined every thread.

**Fix.** It waits three seconds at most for the threads that may be waiting for an archive. What they do is safe to cut short, as by a crash. They keep the home locked until they
end, so that a node that starts again in the same process never runs beside them.

**Test.** `a_silent_archive_does_not_hold_up_a_stop`.

**Cost.** None.
