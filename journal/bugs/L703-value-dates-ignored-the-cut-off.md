# L703. Value dates ignored the cut-off

**Found by** a tester who ran a clearing house from the documents.

**How it showed.** Payments on both sides of the cut-off had the same `ValDt`. With a cut-off at 18:00, a quarter of each day was misdated.

**Cause.** The gateway took the date in UTC, and knew nothing of the ledger's business day. The same mistake dated the pacs.004 that it writes for a bare return, and began the treasurer's day at the reader's midnight.

**Fix.** `BusinessDays` is the one rule, for the ledger and for all three. The gateway reads it from the proved header. See [2540](../2540-a-time-limit-is-a-moment.md).

**Tests.** `gateway::limits::dates_follow_the_business_day_and_nothing_is_paid_before_its_date`. `bench/day` has a cut-off in the middle of its run.
