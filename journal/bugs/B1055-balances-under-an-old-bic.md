# B1055. The follower showed balances under the wrong BIC

**Found by** a tester of the scheme ([3150](../3150-testing-the-scheme.md)).

**Cause.** An account kept the BIC under which the follower first saw it. After a new BIC, or a participant's dropping, `balances` and `positions` named different banks. A follower that was filled later put today's BIC on every earlier day.

**Fix.** The follower keeps each watched account's BICs by position, and a day has the one of its last entry.

**Test.** `every_kind_of_payment_has_one_row_and_the_days_add_up_to_the_proved_balances`.
