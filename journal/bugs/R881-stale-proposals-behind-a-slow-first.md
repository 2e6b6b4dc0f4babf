# R881. Proposals went stale behind a slow first one

**Found by** `syncs_of_a_second_leave_the_full_rate`, once the whole suite was run with [several proposals at the cosigner](../2722-the-walls-behind-the-leader.md). No release had it.

**How it showed.** With syncs of a second at 40% of the stake, one more view failed near the close, and the longest wait was 19.5 s against a limit of 16. That was so in 2 seeds of 6, and in none of 6 before.

**Cause.** A term's first proposal waits for the disks, and three more were signed behind it. With only one at the cosigner, 6 seeds of 6 passed. Opening the first term with the checkpoint, our first guess, made no difference. Why the early blocks fail the view was not traced further.

**Fix.** A leader signs one proposal until the first has been published, and then up to four. Twelve seeds of twelve pass, with waits of 9.7 to 14.3 s.

**Cost.** A term's second block can be a few milliseconds later.

**Two other scenarios failed in that run.**

- `a_burst_beyond_capacity_is_cleared_and_latency_returns_to_normal` offered 60,000 a second and required that under four fifths settle. With batched admission 52,000 did. It now offers 90,000, and keeps its limits.
- `twenty_of_23_validators_that_restart_together_all_catch_up` has a slow mode, in which all but one or two laggards stay behind for 15 s or more. About one seed in eight has it, before and after these changes. [Journal 3042](../3042-who-is-at-the-front.md) traces and mends it.
