# 352. G16: an endpoint that served one entry at a time kept a feed behind

**How it showed.** In an attack on [350](350-a-feed-is-proved.md), the preferred endpoint gave one entry for each poll, with a true proof. After ten polls the feed had ten
of twenty payments, though the other endpoint was honest. A client that is paid more often than it polls would fall behind for good.

**Cause.** Every poll began with the same endpoint, and others were asked only after an empty page. A short page is no lie, so nothing was held against it.
Nor can it be told from a whole one, since it may come with an old proof at which it was whole.

**Fix.** In all three SDKs, the poll after a page with entries begins with the endpoint after the one that gave it. So each keeper of statements has its turn.

**Tests.** `an_endpoint_that_serves_one_entry_at_a_time_does_not_keep_a_feed_behind`, and its likes in Python and Java.

**Cost.** A busy feed also uses the endpoints that are further away, and spends a round trip on each that keeps no statements. An honest keeper that takes over
half a second can still be overtaken by a liar, as in any read. The turn is kept in memory, so a client that is made anew for each poll always begins with its first endpoint.

[515](515-a-scant-page-wins-no-race.md) has since replaced the turns.
