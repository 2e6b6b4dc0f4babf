# 732. BUG: K42, a node whose clock leaps overdraws its allowance

It came with [the allowance](615-a-leader-reads-all-that-is-forwarded.md).

**How it showed.** In an outage, the clock of an honest validator with a backlog leapt ahead by 20 s, several times. The leader stopped reading its link, votes included.

**Cause.** Each leap filled the sender's bucket, and not the recipient's.

**Fix.** Time that the replica has lost, to a leap or to a pause, refills none of its buckets for sending.

**Test.** `allowance::a_clock_that_leaps_does_not_make_its_node_overdraw`. Restarts fill those buckets too, but a node that had restarted forwarded nothing until the outage was over: `allowance::nor_do_restarts_in_an_outage`.

**Cost.** A node that resumes has only the room that it had when it was paused, until the leader proposes.
