# L502. Payments that no set could hold were queued, and sent again in every run

**Found by** a tester, as a lead.

**How it showed.** A client with no need of funds queued 300 payments of 2^63 to itself. Each run of `queue resolve` then sent over 300 sets that were refused, and would have for a week.
Smaller payments that together paid one account 2^63 were left out of the run, which then said that none waited.

**Cause.** [The fix of L201](L201-balance-by-netting.md) limits what a set pays to one account. Neither `Queue` nor any resolver knew that limit.

**Fix.** From protocol version 3, `Queue` refuses a payment or a deal that is above the limit. The three resolvers spread the other payments over as many sets as they need.

**Tests.** `version_3::a_payment_or_a_deal_that_no_set_can_hold_is_not_queued`, and four more `queues` in `sdk/banking.json`, which all three SDKs run. The case "sums beyond 64 bits" expected a set that every version refuses, and now expects none.

**Cost.** Under version 2, a resolver no longer finds a gridlock that needs to pay one account 2^63 or more. `queue settle` can still name it.
