# 877. V72: a liar could earn time to stall a reader, and deny it to an honest endpoint

What [V62](722-a-late-page-earned-time-to-stall.md) left.

**How it showed.** A preferred liar gave half a page with each trial, and single entries otherwise. An honest endpoint that needed 1.5 s for a page never led, although it was over three times as fast.
And a liar that gave a burst while the program was not reading held the next page up for 11 s.

**Cause.** V62's rule compared a trial's page with what the reader got during that trial, which a liar can time. What matters is whether the reader's rate was low because of its endpoint, or because the log was quiet.

**Fix.** In place of that rule, in all three SDKs: a full page earns time only if the reader had a proved backlog at every call since the trial before. The ledger heads of its own pages and trials prove that,
so old proofs do not hide it. The winner then earns less than the reader's endpoint was taking for as many items, and a second.

**Tests.** `half_a_page_in_each_trial_does_not_keep_a_slow_endpoint_from_leading` and `a_burst_that_comes_while_the_program_is_not_reading_earns_no_time_to_stall_it`, in each SDK.

**Cost.** An honest endpoint that needs over a second for a page leads one or two trials later.

**Two endpoints.** [V61](721-a-silent-endpoint-held-a-first-page-up.md) left a scant first page waiting for the silent one of two. That costs time alone: the call returns a true page with half its deadline to spare, and the next page
does not wait, as `the_silent_one_of_two_endpoints_costs_a_scant_first_page_only_time` shows. That either of two can stop a client is [N3](360-enough-endpoints-must-vouch.md).
