# N6005 and O6004. A lost store drops a `day.ended` webhook for good (open)

**Found by** two testers, of the connectors and of the operator's tools, on 50ad08cc. It breaks P77.

**Harm.** Tier 2. A system that closes its books on that webhook never closes that day. Nothing is logged.

**Steps.**

1. Start a gateway whose caller has a webhook with `day_ends = true`. Make a payment, and wait until it is posted.
2. Kill the gateway, delete its store, and close the day early.
3. Start it again. The webhook gets every event again, and later days' ends, but never that day's.

**Control.** Keep the store.

**Cause, by reading.** With no record, `post_next_day_end` (gateway/src/webhooks/day_ends.rs) begins at today.

**Proposed fix, not built.** With no record, begin at the day of the first event that is posted again.

**Test.** It has none yet. [3401](../3401-testing-the-scheme-and-the-deployment.md#how-the-steps-are-set-up) says how the steps are set up.
