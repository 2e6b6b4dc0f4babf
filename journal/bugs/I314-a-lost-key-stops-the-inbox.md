# I314. After a lost key, one recall stopped the inbox for good

A tester of the ISO 20022 fixes found it. The error named a cursor before `after`, so passing it went round in a circle.

**Cause.** It named the hold that could not be opened, and not the event at which the inbox stood.

**Fix.** It is partial. The inbox names its own cursor.

**Tests,** in `gateway/iso_doubts.rs`: `the_cursor_that_a_stopped_inbox_names_leads_past_the_stop`, and the expected failure `a_payment_under_a_lost_key_stops_the_inbox_once_at_most`.

**Cost and limits.** Each later event of such a payment still stops the inbox until its cursor is passed, and the other bank can cause those at will. A setting that declares a key lost would end that. It has not been tried.
