# C202. One rotten bit at each validator, each in another page, ended the network at its next restart

**Found** by a tester of the core. All four stayed `copying`, and raced through about 220 views a second.

**Cause.** A node with one bad page served none of its pages. Nothing read a cached page, so rot gathered unseen. And each node skipped at once every leader that said it could not lead.

**Fix.** Nodes [salvage](../1700-salvage.md) their states from each other. A scrub reads the pages, and mends them from the cache. A node that cannot execute blocks waits out each view while no quorum can vote.

**Tests.** In `rot_everywhere`: `a_network_heals_after_a_restart_with_other_pages_rotten_at_each_validator`, `pages_that_rot_while_they_are_cached_are_mended_before_a_restart_needs_them` and `validators_without_a_state_do_not_race_through_views`.

**Cost.** Wire version 8. The scrub reads 1 MiB a second.
