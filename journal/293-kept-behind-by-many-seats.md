# 293. W2: many small Byzantine seats still keep a needed validator short of blocks

It is what remained of [C1](182-kept-short-of-blocks.md), and was fixed in two steps.

**How it showed.** C1's attack, with its third of the stake in 125 seats beside three honest ones. A transfer had no receipt after 68 s, nor after 80 s when the attackers asked for each block in turn.
Those runs were stopped there. With 20 Byzantine seats of 61 the transfer took 5.5 s.

**Cause.** In a trace of 30 s the two honest servers sent about 600 large blocks, and the victim had 5 of them. There were two reasons.

- Every seat's first request for a block had the heaviest weight, even if the seat had voted for that block. Priority thus went by the number of seats.
- Weight hardly helped. A peer has one request waiting, so it gets one reply in each round of the queue. A round with 125 replies of 1.7 MB lasts 12.5 s. With only the first reason removed, the victim had 7 blocks.

**Fix.** The heaviest weight is gone. A seat's first request for a block is served out of turn, unless the seat signed the server's high QC at or above that height. Such replies alternate, by bytes, with those in turn.
While another seat waits, a seat gets out of turn at most the difference between the heaviest seat's share and its own, so the [bound](../docs/internals/simulator.md#the-adversary) on crowding is unchanged. With equal stakes nothing is served out of turn, as no weight was raised before.

**Tests.** `kept_behind::a_validator_kept_short_of_blocks_does_not_stop_the_log_for_long_if_the_attackers_have_most_seats` takes 7.5 s, and the two scenarios with ten Byzantine seats 5.2 s. The server has three new unit tests, and two planted bugs.

**Cost.** A request in turn may wait twice as long. A validator that has lost blocks for which it voted has only its own share until the next QC. No format changed.

## Seats that sign nothing

**How it showed.** The attackers need only one seat's votes in place of the victim's. If the other 124 sign nothing and ask for the same blocks as it does, they are served out of turn as often. No receipt came in 30 s.

**Cause.** No order of service helps, since each of those seats does what the victim does. The servers must send a turn's 32 MiB to them all, which took 55 s, and meanwhile Byzantine leaders added more.

**Fix.** What a view may add is now a budget (`ordering/view_budget.rs`), and validators vote for nothing beyond it.

- It is 1 GiB divided by the number of seats, between 6 and 32 MiB. That bounds the time to serve one turn.
- After four failed views it halves with each, down to 256 KiB, and a handover undoes a failure and a half. That stops further turns from outrunning the victim. Built alone, it left the delay above 30 s.

Voting only for empty blocks would not do. Attackers could help an honest leader's empty blocks through, and have the budget back without placing any request. Refusing a vote bears on no safety rule, so the models are unchanged.

**Tests.** `kept_behind::the_log_goes_on_if_many_attackers_sign_nothing_and_ask_for_the_same_blocks_as_their_victim` takes 14 s of its 30. So does `the_log_goes_on_if_many_attackers_ask_for_their_victims_blocks_and_never_commit_their_own`, in which the victim can replay nothing.
`the_attackers_later_turns_do_not_outrun_a_validator_that_is_kept_short_of_blocks`, with fifty such seats, takes 9 s, and 45 s if the budget does not shrink.

**Cost.** With 150 seats a term ends after 6.8 MiB, which a long one reaches at about 25,000 single transfers a second. Beyond that leaders change more often. After an outage six terms are shorter than they could be.
Where over 60% of views fail for good, a term holds 160 KiB. No format changed.
