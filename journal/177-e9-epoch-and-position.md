# 177. E9: reads that report no epoch or position

**How it showed.** `account list`, `currency list` and `statement --from` reported neither, and `statement` and `feed` no epoch. Nor did the SDKs' calls behind them, so a stale list looked like a fresh one.

**Cause.** These are made of several reads, and nothing said which of their positions to report.

**Fix.** A list begins with one proved read. No later read of that client is older, so its epoch and position are those of the list: a `Listing`, in all three SDKs. A node's list of accounts from before that is now refused.
A statement has the epoch of the reading that proves it, and a page of lines and an item of a feed have theirs. The command prints them all.

**Tests.** `every_read_reports_its_epoch_and_position`, and the tests of a whole settlement in Python and Java.

**Cost.** One more read for each list. In Rust, `accounts` and `currencies` return a `Listing`.
