# S1052. Leaving a straggler made an overload worse

**Found by** the builder's runs with a paused entry node ([3081](../3081-clients-and-their-sites.md)), and traced by a tester ([3090](../3090-a-test-of-the-front.md)).

**Cause.** A validator that was a quarter later than the rest lost all of a program's clients for ten seconds, however slow the rest were or became. Each call there that was older than the mean was also sent again.
Near the limit, one validator is always that much later. The network then lost an entry node, and got tens of thousands of copies.

**Fix.** Clients take a detour only while it is clearly quicker than the straggler was. They copy calls there only if the others answer within 500 ms, and the straggler takes twice as long.

**Tests.** `while_every_validator_falls_behind_no_call_is_copied_from_the_slowest` and `clients_go_back_to_a_straggler_once_their_detour_is_as_slow`.
