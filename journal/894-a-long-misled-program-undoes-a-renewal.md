# 894. BUG: S54, a program that was misled for a trusting period undoes a renewal

**Open.** No answer is wrong because of it. It is what remains of [V52](601-a-rival-undid-a-renewal.md).

**How it showed.** A program had followed a rival history for so long that it had dropped its checkpoint of the renewal's epoch. After `trust renew` it raised `epochal.seen` to the rival's position again.
The other programs with that trust file then refuse the honest endpoints, as in V52. Stopping that program and renewing again ends it.

**Cause.** The file has only the renewal's checkpoint, and the program has nothing left to compare it with. Nor has an honest program, a trusting period after a renewal.

**Considered, and not built.** A program could refuse any checkpoint in the file that it can no longer compare, unless it was there at its start or has matched since. That would also stop an honest program that
has only refreshed its trust since a renewal, or that is further on than the renewal's digest. Both are likelier than this bug.

**Test.** `restarts::nor_does_one_that_has_followed_it_for_a_trusting_period` in the Rust SDK, which is expected to fail. Python and Java have the same rule, by reading.
