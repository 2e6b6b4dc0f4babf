# Q607. A waived movement stops a gateway's events

**Found by** a tester of the gateway.

**How it shows.** A store has yet to copy a feed that names a waived entry, because it is new, or was behind, or has a new caller. Events, ISO 20022 and the page then get 503 or `PDNG`, for every caller, and `/health` fails. JSON payments go on. 02233261 does the same.

**Cause.** Each feed is copied from its start, and all are copied abreast.

**Fix.** A feed that stalls at a missing entry is left out of the rounds and tried again apart, so other callers keep their events and their page. It passes a waiver only if the operator names that in `waived_through`. The store then keeps the gap, and each reader who comes to it gets 400 with the cursor from which to go on. A node also failed a whole page for one missing entry, which would have lost the sound events before it, so it now ends the page there. See [the design](../2440-a-gateway-after-a-waiver.md).

**Test.** `a_waived_movement_stops_only_its_own_callers_who_are_told_of_it_once_events_go_on`. It replaces an expected failure which asked for the gap to be passed in silence. The tester's script needs the setting for its pacs.008.

**Cost.** Each page of events reads one more table, which is empty until there is a gap. Finding a stall or passing a gap holds all feeds up once, for about ten seconds. Until the setting is made, ISO 20022 waits for every caller, since the stalled feed may have any UETR.
