# 178. A11: a list of accounts is not that of the position that it reports

**How it showed.** `get_accounts` listed, as of position 410, an account that was opened at 670.

**Cause.** The position was taken first, and the store went on meanwhile. Statements and feeds were cut off at that position, but the list had no positions to cut by.

**Fix.** The index keeps the position at which each account was opened, and the list ends at the one that it reports.

**Test.** `a_list_of_accounts_is_that_of_its_position_though_the_store_is_further_on`.

**Cost.** Eight bytes for each account, and a new layout of `statements/`.
