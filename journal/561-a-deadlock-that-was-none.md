# 561. V51: a payment failed on a deadlock that was none

**How it showed.** In the outside check's script `sdks`, with seed 2027, nine payments ended in "Resource deadlock avoided", in Python, Java and the command.

**Cause.** The fix of V50 has a client lock `epochal.seen` often, while another of its threads may hold the outbox's lock. Record locks belong to processes. When two processes each held one
and wanted the other, the kernel saw a cycle and refused, although each holder was about to let go. The trust file's lock could already do that, rarely.

**Fix.** All three SDKs try again after 10 ms. No thread holds two of these locks, so no such deadlock is real.

**Tests.** `a_lock_is_awaited_while_its_holder_awaits_one_of_another_thread`, in each SDK.

**Cost.** None.
