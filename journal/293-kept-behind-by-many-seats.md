# 293. W2: many small Byzantine seats still keep a needed validator short of blocks

Open. It is what remains of [C1](182-kept-short-of-blocks.md).

**How it showed.** C1's attack, with its third of the stake in 125 seats beside three honest ones. A transfer had no receipt after 68 s, nor after 80 s when the attackers asked for each block in turn.
Those runs were stopped there, so it is not known whether or when the log goes on. With 20 Byzantine seats of 61 the transfer took 5.5 s.

**Cause.** Not traced. Each seat's first request for a block has the heaviest weight, and there are only two honest servers, so the victim probably has under a hundredth of each. No fix has been tried.

**Test.** `kept_behind::nor_for_long_if_the_attackers_have_most_of_the_seats` is expected to fail.
