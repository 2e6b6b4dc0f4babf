# 617. BUG: K32, a crowd at starved servers keeps a small seat from syncing any state

It came with [the first fix for a crowd](199-a-crowd-on-eight-cores.md).

**How it showed.** In an attack on that fix, a seat with a quarter of the mean weight asked four servers for chunks, beside 49 Byzantine seats. It had none in ten minutes.
That lasts for as long as processors are short and the log grows, and the attackers can see to both. An observer of a small member fares the same.

**Cause.** A state sync gives up on a request after 30 s at most, and ignores a later answer. The queue of deferred fetches had no bound on a member's wait, and served each peer's oldest request first, though the peer had long given up on it.
So every turn that the seat got went to an answer of no use.

**Fix.** Members have equal turns in that queue, and a round takes 8 s at most, however many ask. A peer's later request for a chunk or for effects takes the place of one that it can no longer have open.

**Test.** `sources::tests::a_crowd_at_starved_servers_leaves_a_small_seat_some_of_the_state`.

**Cost.** Beyond 40 members that ask, a starved server answers more than five fetches a second: 16 for 125 members. A large seat has no more turns there than a small one.

**What held.** In simulations of ten validators on four slow cores, three of them crowding, a seat that restarted, a seat that lost its disk, an observer and a newcomer all caught up, and backfilled.
So did a seat that the quorum needed, while the attackers kept the log growing in their own turns: `load::a_crowd_that_votes_only_for_its_own_leaders_keeps_no_seat_behind`.
A seat that no quorum needs still gets only one answer from a server in each round, so under a heavy load it can be kept behind until that ends. [Journal 865](865-what-the-allowance-left-untested.md) has a test of that.
