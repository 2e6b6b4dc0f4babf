# I314. After a lost key, one recall stopped the inbox for good

A tester of the ISO 20022 fixes found it. The error named a cursor before `after`, so passing it went round in a circle. With the right cursor, each later event of that payment stopped the inbox again, and the other bank could cause those at will. Statements of that period failed for ever.

**Cause.** Every event of a payment needed the key of its hold, and the gateway cannot tell a lost key from a forgotten one.

**Fix.** The inbox names its own cursor, and a missing key stops it only at a payment's first message. Later events are true without that message, and go by the UETR. Only the operator knows that a key is gone, and says so in `lost_keys`; then nothing stops.
A repeat of such a payment stays `PDNG`, since it cannot be compared.

**Tests,** in `gateway/iso_doubts.rs`: `the_cursor_that_a_stopped_inbox_names_leads_past_the_stop`, `a_payment_under_a_lost_key_stops_the_inbox_once_at_most` and `nothing_waits_for_a_key_that_is_declared_lost`.

**Cost.** A gateway without the key gives those later messages without the payment's own ids.
