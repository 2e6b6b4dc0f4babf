# G314. An old cursor skipped the events of a feed that was behind at the upgrade

**Found by** a tester of the gateway's fixes.

**How it showed.** A caller with two clients had been out of the configuration for a while. After the upgrade it got one of the six credits after its cursor.

**Cause.** [The new cursors](../1801-a-cursor-is-a-place.md) brought this. After the numbered events, a reader went on from the end of its furthest feed.

**Fix.** If another of its feeds has an event before that which has no number, the cursor is refused by name. No single cursor could stand for both feeds' places.

**Test.** `a_number_is_refused_if_format_1_had_left_one_of_its_callers_feeds_behind`.
