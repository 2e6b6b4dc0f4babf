# 380. W7: a slow validator that was always an epoch behind was never waited for

**How it showed.** In [W3](375-a-close-resets-long-timeouts.md)'s attack, with epochs of 20 s and an honest validator whose round trip was 60 s, no transfer was saved in an hour and 125 epochs.

**Cause.** That validator was nearly always catching up with a close, and so said that it could not vote. Timeouts did not follow such a seat, even when [all the others were in doubt](186-timeouts-without-limit.md#hidden-by-byzantine-validators).
It could catch up only in a long view, and views grew long only once it had caught up.

**Fix.** While every seat that can vote is in doubt, timeouts follow the round trip of any seat that answers pings. Attackers gain nothing, since they can then claim any delay in any case.
Such a seat still counts towards no quorum, and comes into no doubt.

**Test.** `slow_network::a_transfer_is_saved_although_epochs_are_shorter_than_the_slow_round_trip`, in which the transfer takes 27 minutes. With epochs of 5 s and a round trip of 20 s it took 7, and with 1 s and 6 s it took 3.

**Cost.** None in formats or in a network that commits. A seat that cannot vote says nothing of its own disk or processors, so only failures show those.
