# 167. E4: a proved closing balance was false

Also E8 and G12.

**How it showed.** A statement for Monday, read after Tuesday's mark, gave Tuesday's balance as proved and final. The Rust SDK cut a whole
day out of a reading that a stale node had made before the day ended.

**Cause.** A statement did not know the times at which it began and ended, so it could not tell which periods it covers.

**Fix.** A mark holds the time of the account's last line, and a statement keeps its first mark and the time of its reading. `before`,
`since` and `between` fail for a time outside them, in each SDK that has them. The command still shows a day that is not over, with
`"final": false` and a remark, but not as CSV, which has no place to say so.

**Tests.** `late_mark.rs`, `cut_off.rs`, `a_period_that_the_mark_cuts_into_is_not_given_as_proved`,
`a_period_that_the_statement_does_not_span_is_refused`, and their likes in Python and Java.

**Cost.** A mark has three fields, and an old one is refused. In Rust, `between` returns a `Result`.
