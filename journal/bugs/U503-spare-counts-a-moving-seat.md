# U503. `spare` counted a seat that was moving to a dead standby

**Found** by a tester of the operator's tools. A standby answered the roll call and went down, another bank was told that it was spare and stopped, and the close halted the log.

**Cause.** The seat counted in the next committee by the votes of its first site.

**Fix.** While a roll call is open, a called seat with a waiting node key counts as failed in the next committee, as a newcomer does since C424. The wait says that the next close is the reason, where it used to blame nodes that were rebuilding.

**Test.** `safe_steps::a_seat_that_the_open_roll_call_may_move_to_a_standby_counts_as_failed`.

**Cost.** A wait for `spare` may last until that roll call has ended.
