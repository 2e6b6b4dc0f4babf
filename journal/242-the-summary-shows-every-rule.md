# 242. R3: the assembler of a genesis could set rules that no bank was shown

Found in the fix for I12.

**How it showed.** A genesis with a recovery delay of one second, removal after one absence, other quotas or another founding time had the same summary but for its digest. With that delay, a stolen recovery key
takes a member before its operator can dispute it.

**Cause.** The summary printed four of the rules.

**Fix.** It prints them all, and the time. It takes `Rules` apart by name, so a new rule does not compile until it is shown.

**Test.** `no_rule_of_a_genesis_can_change_without_its_summary` changes each number in turn.

**Cost.** Five more lines.
