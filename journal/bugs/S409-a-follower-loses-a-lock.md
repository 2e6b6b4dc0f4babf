# S409. `feed --follow` exits when others keep a lock busy

**Found by** a tester who recorded clients under faults.

**How it showed.** It exited 1, saying that another program might be paused, though none was.

**Cause.** It waited for the lock only as long as its timeout, although it has no deadline.

**Fix.** `feed` and `log` with `--follow` wait as long as they have a reader.

**Test.** `test_a_follower_waits_for_a_lock_beyond_its_timeout`, in `sdk/faults`.

**Cost.** A follower prints nothing while a paused program holds the lock. The lock is still granted in no fair order.
