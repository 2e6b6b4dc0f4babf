# 182. C1: under a third of the stake censored everyone, by keeping one voter short of blocks

**How it showed.** In each of their turns the attackers had 32 MiB certified, and kept it from one honest validator. They gave honest leaders no votes, so those needed that validator. They also kept every server busy. It could not
fetch 32 MiB before their next turn, and no honest view ever succeeded.

**Cause.** Three things together. Blocks were fetched one at a time. A small validator had only its stake's share of each server. And honest turns stopped growing, while longer ones would have let the attackers add more.

**Fix.**

- Validators vote for no block that takes its view beyond 32 MiB, and a leader ends its term before that. Each voter sums the lengths in the headers on the branch, so the header needs no running total. One that has
  restarted counts too little, and so never refuses an honest leader.
- A server sends the headers of the ancestors that do not fit in its answer. A node that has timed out asks for each withheld block of another voter, all at once.
- A seat's first request for a block has the weight of the heaviest seat. That keeps the [bound](../docs/internals/simulator.md#the-adversary) on what one member is served while another waits, which a lane of its own would not.
- [Timeouts grow without limit](186-timeouts-without-limit.md). With the bound on a view, that is what makes progress certain. The other two make it quick.

**Tests.** In `kept_behind.rs` the transfer now takes 7 s. A second scenario has the attackers ask for each block in turn, as the victim does. The voter, the proposer and the fetcher each have a unit test, and a quarter of the seeds withhold blocks from chosen nodes.
With 125 Byzantine seats of 128 the attack still worked. [Journal 293](293-kept-behind-by-many-seats.md) replaces the heaviest weight, and says what remains.

**Cost.** A term ends after 30 MiB, which a long one reaches at about 200,000 single transfers a second. No format changed.
