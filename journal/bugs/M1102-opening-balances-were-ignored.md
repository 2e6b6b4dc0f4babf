# M1102. `join --accounts-csv` was ignored in a home that had joined

**How it showed.** A bank joined without the opening balances, and so kept no statements. It ran `join` again with them. The node started, said nothing of the file, and still kept none.

**Cause.** A home with a checkpoint resumed at once, before any option was read.

**Fix.** The file is checked against an invitation's genesis and kept, as in a first run. A home that has its own copy says that it does not read the file, so the same command still resumes once that is gone.

**Test.** `a_home_that_has_joined_takes_the_opening_balances_later`.
