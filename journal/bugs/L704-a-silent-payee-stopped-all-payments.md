# L704. One silent payee stopped a bank from paying anybody

**Found by** a tester who loaded the gateway.

**How it showed.** After 100,000 unanswered pacs.008 to one bank, a payment to a third bank got a final `RJCT`.

**Cause.** The quota of open holds counted all payees together.

**Fix.** From protocol version 4, a payee may have only as many holds as its payer has quota left, and new networks get a quota of 4,000,000. See [2541](../2541-sharing-holds-among-payees.md).

**Tests.** `payees::a_silent_payee_leaves_half_of_the_quota_for_the_others`, which also shows the fault under version 3. `gateway::limits` and `bench/day` have a bank that answers nothing.
