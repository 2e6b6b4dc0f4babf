# 365. V13: a rerun paid again, or said that it had failed, while a volume was not mounted

A break of the fix for [V4](283-a-key-without-its-profile.md).

**How it showed.** The profile and the outbox were links to a volume. While it was away, a rerun found the next profile in the search, and paid again. If only the outbox was
a link, the rerun exited with 1 for a payment that had settled.

**Cause.** A link that leads nowhere, like any error in looking at the profile, counted as no file.

**Fix.** The search passes over a profile only if its name is absent, or its folder may not be entered. An outbox is unused only if its name is absent.

**Tests.** `a_rerun_whose_profile_is_a_broken_link_does_not_pay_from_the_next_profile` and `a_rerun_whose_outbox_is_a_broken_link_does_not_call_an_earlier_payment_failed`.

**Cost.** None.
