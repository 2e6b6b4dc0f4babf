# L702. A removed bank was still paid

**Found by** a tester who followed the runbook for leaving.

**How it showed.** The bank's gateway was shut out, the directory listed its BIC with no remark, and 1,000.00 that was sent there settled for good.

**Cause.** A removal ended a member's seat and its access, and no rule about payments looked at it.

**Fix.** From protocol version 4, no other bank can credit a removed or evicted member, and the directory names it. The runbook covers the BIC, the balance and the gateway. See [2542](../2542-a-removed-bank-is-not-paid.md).

**Tests.** `payees::no_other_bank_can_pay_a_removed_one_by_any_path`, and `a_removal_under_version_3_counts_from_the_first_entry_of_version_4`, which has the payment settle under the old rules. `gateway::limits` and `bench/day` try it through a gateway.
