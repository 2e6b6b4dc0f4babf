# 860. BUG: K20, an honest sender's votes are held up after its link has stood still

This is the part of [K20](199-a-crowd-on-eight-cores.md) that [journal 730](730-a-paused-validator-holds-up-honest-links.md) left open.

**How it showed.** A validator's links delivered nothing for 50 s, as they can behind a proxy, and then everything at once. It found an honest peer with a backlog overdrawn, and stopped reading that peer's link, votes included.

**Cause.** The bucket was charged when a message was read, and the sender can only keep to the times at which it sends.

**Fix.** A link keeps its order, so whatever follows a pong was sent after that pong's ping. A message is now charged as of that ping, or as of 64 s ago if that is later, and only that bucket holds a link up.
A member's observers share a bucket and not a link, so theirs is always charged as of 64 s ago.

A liar can leave pings unanswered, and so save up. That must not let it fill the leader's queue. So the bucket is also kept by the times of reading, as before, and what overdraws that one is dropped unchecked,
until a second after the last of it. An honest sender still holds those requests, and sends them again.

**Tests.** In `allowance`, `nor_does_a_validator_whose_links_stood_still` is no longer expected to fail, and `nor_does_it_hold_up_a_members_observers` is new. The unit test
`a_liar_that_answers_no_ping_is_read_no_faster_in_the_long_run_and_has_no_more_queued` bounds the cost. With 600 of the largest requests a second, links that stood still for 3, 8 and 40 s were also tried, with and without a bare quorum.
Three of twelve such runs held up an honest link before, and none does now.

**Cost.** A liar that has sent little for a minute can have 18 MiB read and decoded at once, and not 2, if it has answered no ping meanwhile or has been sent none. So can a member's observers. The rate in the long run is the same. No format changed.
