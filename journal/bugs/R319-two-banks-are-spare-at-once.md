# R319. Two banks that wait for `spare` are released together

**Found by** a tester of the operator's tools and their fixes.

**How it showed.** Two of four banks waited while a third was away. Both waits ended at its return, both banks stopped, and the log halted.

**Cause.** The wait reserves nothing. Each answer is true when it is given.

**Fix.** The wait takes a turn, and counts only validators that say they stay. One that has a turn never says so ([2120](../2120-turns-to-stop.md)).

**Tests.** `of_two_banks_that_wait_at_once_only_one_is_told_that_it_is_spare`, `a_turn_passes_on_when_its_node_has_restarted_or_has_given_it_back`,
`two_of_seven_get_turns_and_never_three_whatever_the_messages_and_the_clocks_do` and `only_the_operators_credential_takes_or_ends_a_turn`.
The tester's script used one bank's token at every node, which is now refused. With each node's `own.token`, one bank is released and the payment settles. The older scripts that wait for `spare`, such as those of D207 and K217, need the same change.

**Cost.** Two messages in wire version 8, sent only during a wait. The wait takes the credential named `own`, and about a second more.
