# 720. V60: a quicker endpoint took an unproved statement over, and left lines out

A break of the fix for [V43](600-a-reader-tries-another-endpoint.md).

**How it showed.** The preferred endpoint was honest, and answered in 0.4 s. Another won a trial, led, and gave 13 of a statement's 20 lines. That reached `statement --from`, `--reference`,
`statement` in Rust and Python, and Java's `search`. Before V43's fix, an honest first endpoint that answered in time had been enough.

**Cause.** Trials took every verified page to be as good as any other. But that these pages leave nothing out is one node's word.

**Fix.** They get no trials. Proved statements, feeds, lists of accounts and the log keep theirs.

**Tests.** `a_quicker_endpoint_does_not_take_an_unproved_statement_from_the_preferred_one`, in Rust and Python, and its like in Java's `SlowKeeperTest`.
`test_full_pages_that_come_just_in_time_do_not_slow_a_statement` demanded the bug, and now reads a proved statement.

**Cost.** A preferred liar can make such a read slow again. It could as well leave every line out.
