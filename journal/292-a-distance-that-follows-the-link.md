# 292. C5: a node whose links had turned slow placed eight requests a second

**How it showed.** One round trip went from 4 to 450 ms. Of 400 transfers at that node, about 70 were saved in ten seconds. Only a restart ended that.

**Cause.** Copies were still sent ahead by the shortest round trip ever seen, so everything went by the [overdue list](185-a-link-that-turns-slow.md).

**Fix.** A link has turned slow once three round trips in a row have each taken 50 ms more than its shortest. If every quorum needs such a link, copies go ahead by the present round trip. Timeouts, windows and
collectors still go by the shortest, so queues do not move them.

**Test.** `a_validator_whose_link_has_turned_slow_still_places_many_requests_at_once`, with the lists and without, and a planted bug.

**Cost.** A node whose own link is congested also sends what it forwards near the end of a term to a second leader. It takes about one rotation of leaders to notice a change.
