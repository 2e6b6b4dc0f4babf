# 601. V52: a program on a rival history undid a renewal

A break of the fix for [V50](560-the-sdks-keep-their-position.md).

**How it showed.** A service followed a rival history, or one that a disaster recovery had given up. `trust renew` cut `epochal.seen` back, and the service's next call raised it again.
Every program with that trust file then refused the honest endpoints, through restarts, until the true log had come as far. True receipts were no longer saved either, since the file seemed to be beyond them.

**Cause.** The file did not say which history its position was of.

**Fix.** The renewal writes its checkpoint's epoch and digest into the file, in the same step as the cut. A writer whose trust has another checkpoint for that epoch is refused, under the same lock, and
leaves no note. One that has not come so far may write, since its epoch has closed and its position is capped. Python and Java can take a renewal in while they run, but still have the rival's position in
memory. They then refuse too.

**Tests.** `a_program_that_still_follows_a_rival_history_does_not_undo_a_renewal`, in Rust and Python, and its like in Java's `RestartTest`.
Java also has a sweep of kills through its outbox now, `KillTest`, which found nothing.

**Cost.** After such a renewal the file has five elements, which an earlier client cannot read. The misled program's calls end as unknown until it is restarted.
A program that has followed the rival for a whole trusting period has dropped the checkpoint to compare, and is not fenced off. That is [S54](894-a-long-misled-program-undoes-a-renewal.md).
