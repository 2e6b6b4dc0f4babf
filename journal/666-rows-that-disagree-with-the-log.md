# 666. R11: rows that disagreed with the log gave a statement with no lines

**How it showed.** One balance in a row of the index was changed, beneath all the checks of [U17](640-a-hole-in-the-index.md). The node answered with status 200, and no lines for an account that had been paid.
The SDKs work the lines out from the postings and refuse such a page, so only a reader of the JSON was misled. No fault of a disk is known that leaves such a row.

**Cause.** The response took a failure to work out the lines for an empty list.

**Fix.** The query fails, and the index counts as damaged, so it is opened again and then built again.

**Test.** `rows_that_disagree_with_the_log_give_no_statement_and_are_built_again`.

**Cost.** None.
