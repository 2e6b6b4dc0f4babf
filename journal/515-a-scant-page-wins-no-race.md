# 515. V40: true pages of one item overtook an honest endpoint

What [352](352-a-feed-that-is-kept-behind.md) left of G16.

**How it showed.** One endpoint gave one item for each call, with a true proof, and the honest one took four seconds. Feeds, statements and lists of accounts then came one item at a time, in every SDK.
So they did for a client that was made anew for each poll. And a liar that had spoiled a statement was asked alone before the others, and could take the whole deadline over each line.

**Cause.** The first answer that verified won, however little it held. Taking turns only chose who began the race.

**Fix.** A page is *scant* if it has more after it, fewer items than were asked for, and under 32 KiB. It counts as no answer, and is returned only if the deadline passes with no better one.
That replaces the turns. After a spoiled statement, all endpoints are asked at once.

**Tests.** `pages_of_one_item_do_not_overtake_a_slow_keeper` and `an_endpoint_that_spoils_a_statement_cannot_then_keep_it_from_the_others`, their likes in Python, and `SlowKeeperTest`.

**Cost.** An honest node that runs out of time for a page sends a scant one too. If no other does better, a client with several endpoints then gets one such page for each deadline.
A spoiled statement is read from every keeper until one has proved it. What remains is [V43](518-a-follower-that-is-kept-behind.md).
