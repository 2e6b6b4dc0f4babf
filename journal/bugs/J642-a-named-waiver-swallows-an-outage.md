# J642. A named waiver takes the sound events back to an unrelated outage

**Found by** a tester of the gateway.

**How it shows.** A gateway has `waived_through`, and has yet to copy a caller's past. An earlier entry, which is not waived, is out of reach for ten seconds. The caller then never gets the events from there to the waiver. It is told of a gap, but only of its end. The ledger still has those events, and a new store gets them.

**Cause.** `Crossing::next_page` passes to the end of the next waiver whenever a page is missing. A node does not say which entry it lacks, so the gateway cannot tell whether that lies in the waiver.

**Fix.** A node serves a feed's items whose entries it lacks, and the gateway passes only those that the state proves to be waived. `waived_through` is gone. [2570](../2570-a-proved-waiver.md) has the design.

**Test.** `an_outage_before_a_waiver_stalls_only_its_own_callers_and_takes_none_of_their_events` replaces the marked test, which needed the setting. It has the same outage and the same count of events. In place of a sleep, it waits until the gateway has asked for the lacking item and refused to pass it.
