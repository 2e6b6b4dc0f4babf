# 293. W2: many small Byzantine seats still keep a needed validator short of blocks

Partly fixed. It is what remained of [C1](182-kept-short-of-blocks.md). The attack as it was found now fails, and a stronger one is open.

**How it showed.** C1's attack, with its third of the stake in 125 seats beside three honest ones. A transfer had no receipt after 68 s, nor after 80 s when the attackers asked for each block in turn.
Those runs were stopped there. With 20 Byzantine seats of 61 the transfer took 5.5 s.

**Cause.** In a trace of 30 s the two honest servers sent about 600 large blocks, and the victim had 5 of them. There were two reasons.

- Every seat's first request for a block had the heaviest weight, even if the seat had voted for that block. Priority thus went by the number of seats.
- Weight hardly helped. A peer has one request waiting, so it gets one reply in each round of the queue. A round with 125 replies of 1.7 MB lasts 12.5 s. With only the first reason removed, the victim had 7 blocks.

**Fix.** The heaviest weight is gone. A seat's first request for a block is served out of turn, unless the seat signed the server's high QC at or above that height. Such replies alternate, by bytes, with those in turn.
While another seat waits, a seat gets out of turn at most the difference between the heaviest seat's share and its own, so the [bound](../docs/adversary.md) on crowding is unchanged. With equal stakes nothing is served out of turn, as no weight was raised before.

**Tests.** `kept_behind::nor_for_long_if_the_attackers_have_most_of_the_seats` takes 7.5 s, and the two scenarios with ten Byzantine seats 5.2 s. The server has three new unit tests, and two planted bugs.

**Cost.** A request in turn may wait twice as long. A validator that has lost blocks for which it voted has only its own share until the next QC. No format changed.

**What remains.** The attackers need only one seat's votes in place of the victim's. If the other 124 sign nothing and ask for the same blocks as it does, they are served out of turn as often.
`kept_behind::nor_if_most_of_those_seats_sign_nothing_and_ask_for_the_same_blocks` shows that, and is expected to fail. It stops after 30 s, so it is not known when the log goes on.

A better order of service is unlikely to cure it. Each of those seats does what the victim does and has more stake, and two servers need about two minutes to send 32 MiB to them all. Meanwhile Byzantine leaders add more.
A cure would stop that, for instance by voting only for empty blocks while a blocking set of leaders keeps failing. That is a new rule of voting, and has not been tried.
