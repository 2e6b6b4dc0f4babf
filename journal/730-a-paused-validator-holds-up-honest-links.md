# 730. BUG: K40, a validator that was paused holds up its honest peers' links

It came with [the allowance](615-a-leader-reads-all-that-is-forwarded.md).

**How it showed.** One validator of four was down, and another was paused for two minutes while the other two had large requests overdue. When it resumed, it found an honest peer overdrawn,
and stopped reading that peer's link, which carried votes that the bare quorum needed. The wait is 4 s for each MiB too many.

**Cause.** The lists waited in the links and were read at once. What time had added to the buckets meanwhile had overflowed.

**Fix.** What time grants during the recipient's own pause is kept, like what its blocks grant, and fades likewise. No peer can bring that about, and none gets more than it could have had read meanwhile.

**Test.** `allowance::a_validator_that_was_paused_holds_up_no_link_for_what_came_meanwhile`. `held_links`, among the node's tests, shows that the real driver reads an overdrawn peer no further than its inbox,
that a new connection brings no new credit, and that all of the credit comes back.

**Cost.** After a pause of a minute, a validator reads up to 16 MiB more of each liar.

**Limits.** A link that stands still while both ends run is not covered, since a liar could pretend to that. TCP gives such a link up after 4 s. Behind a proxy it can last for 50 s, and by calculation
a sender with a backlog then waits for up to 14 s more.
[Journal 860](860-a-link-that-stood-still.md) has since fixed that. `allowance::nor_for_backlogs_that_came_meanwhile` has a pause of the same length.
