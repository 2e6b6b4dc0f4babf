# Q607. A waived movement stops a gateway's events

**Found by** a tester of the gateway.

**How it shows.** A store has yet to copy a feed that names a waived entry, because it is new, or was behind, or has a new caller. Events, ISO 20022 and the page then get 503 or `PDNG`, for every caller, and `/health` fails. JSON payments go on. 02233261 does the same.

**Cause.** Each feed is copied from its start, and all are copied abreast.

**Why it is open.** No proof shows a waiver, so a gateway that passed the gap on a node's word would let one liar hide payments. It would also take a waived payment's UETR for unused. The operator would have to name the gap, and that has not been built. Keep a store that has the events, or take out the caller whose feed it is.

**Test.** The expected failure `events_go_on_past_a_payment_that_was_waived`.
