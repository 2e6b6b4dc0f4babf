# 379. W6: attackers kept timeouts short by changing a stake at every close

It is what remained of [W3](375-a-close-resets-long-timeouts.md).

**How it showed.** In W3's attack, one attacker also moved its stake between 10 and 9 in every epoch. No transfer was saved in an hour, in which 21 epochs closed.

**Cause.** The ceiling, the doubts and the time since a handover were kept by seat, so they were dropped unless the next committee had the same seats and stakes.

**Fix.** They are kept by member, and weighed by the present committee's stakes. So they outlast every close, and that special case is gone. A member that gives up its seat and
returns finds its record as it left it. The ceiling is weighed again as the epoch begins, so it still needs a blocking set of the committee that sits.

**Test.** `slow_network::a_transfer_is_saved_although_each_of_the_attackers_closes_changes_a_stake`, in which the transfer takes six minutes.

**Cost.** A ceiling that slow validators have raised outlasts their leaving, until the others have led again. Each validator keeps a few bytes for every member that has had a seat since it started. No format changed.
