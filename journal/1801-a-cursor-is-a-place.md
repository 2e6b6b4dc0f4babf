# 1801. A cursor is a place in the log

**The problem.** A cursor counted the events of every feed that the store had followed, so a rebuilt store could give it another meaning
([G204](bugs/G204-a-rebuilt-store-hid-events.md), [G216](bugs/G216-a-gained-account-shifted-cursors.md)). Merging the feeds in the log's order had mended only the case in which the callers never change.

**The form.** A cursor is 10^15, plus 10,000 times the position, plus one, plus twice the movement's index, plus one for the payee. Text such as `P12-0/5` would have been plainer, but callers keep cursors in
integer columns and in `gateway.toml`, and compare them. As a number it also leaves the stored events, webhooks' progress and the page's sums in their formats.

**Horizons.** A count hid that a newly followed feed begins far behind the others. With places, a reader could pass events that have yet to be stored. So each feed's position is stored for all that was read of it,
and no page goes beyond the lowest of its caller's. That is read from the store and not kept in memory, since PostgreSQL can go back under a running gateway. At first a last page gave the horizon as `next`. The same page then differed after a failover, if a fence had come between, and a test failed now and then.

**Old cursors.** The first plan mapped a number to its event's place. That is wrong wherever the old order was not the log's: within a batch that two clients share, and after any feed that was added late.
So the numbered events keep their order for whoever reads after a number. A store that does not have the number refuses it by name.

**What changed for callers.** An account that a caller gains used to bring its past events after the cursor if its owner was new to the gateway, and not otherwise. Now it never does.
