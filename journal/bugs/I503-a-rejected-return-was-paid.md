# I503. A return that was rejected for one caller was paid later

**Found by** a tester of the gateway, as a lead.

**How it showed.** The caller had no payment under the UETR, and got `RJCT`. Another bank then paid it under that UETR, and a duplicate of the return settled.

**Cause.** Since [Q404](Q404-a-caller-ended-anothers-key.md), such a rejection left no trace.

**Fix.** It ends a key of that caller's own, in the log. A return looks there if another caller has a payment under its UETR.

**Test.** `a_return_that_was_rejected_for_one_caller_stays_so_once_that_caller_is_paid_too`.

**Cost.** One entry for each such rejection.
