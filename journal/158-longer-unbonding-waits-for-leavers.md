# 158. B16: a longer unbonding period waits for those who had asked to leave

**How it showed.** A member asked to leave, the governors raised the unbonding period to a year, and the leave waited for one close. Its stake was bound for the year.

**Cause.** A seat unbonds under the period that is in force when it ends, and new rules did not wait when leaves did.

**Fix.** A motion that lengthens unbonding marks the leaves and cuts that have been asked for, and the new rules wait until those are made or withdrawn. Recording the old period with the request
would not do: the trusting period can grow in the same motion, and the leaver's stake would then be free while clients still trusted a committee in which it sat.

**Tests.** `ledger/tests/rules/rule_changes.rs`. The checker follows the same rule.

**Cost.** Every change of rules that is pending with such a motion waits as long as those leaves do. In a member's request, `precedes_rules` takes the place of `waited_for_newcomers`.
