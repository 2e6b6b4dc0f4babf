# J642. A named waiver takes the sound events back to an unrelated outage

**Found by** a tester of the gateway.

**How it shows.** A gateway has `waived_through`, and has yet to copy a caller's past. An earlier entry, which is not waived, is out of reach for ten seconds. The caller then never gets the events from there to the waiver. It is told of a gap, but only of its end. The ledger still has those events, and a new store gets them.

**Cause.** `Crossing::next_page` passes to the end of the next waiver whenever a page is missing. A node does not say which entry it lacks, so the gateway cannot tell whether that lies in the waiver.

**Why it is open.** No fix was tried. The node would have to name the missing position, and the feed to stall unless the waiver contains it.

**Test.** The expected failure `a_named_waiver_does_not_take_the_events_of_an_earlier_outage`.
