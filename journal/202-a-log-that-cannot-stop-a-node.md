# 202. F7: a node aborted when it could not write a log line

**How it showed.** With a closed pipe or a full disk for its log, a node died of SIGABRT. An observer that sent false answers to the roll call made it log 17 MB a second.

**Cause.** The logger reported a failed write with `eprintln!`, which panics. A ban did not stop `Answer`s, and each was a warning.

**Fix.** A line that cannot be written is dropped. Lines are written by a thread of their own, for which the caller waits 250 ms at most, so a full pipe holds nobody up
either. Each statement that logs may write 1,000 lines at once and then one a second (`telemetry/logging.rs`). A ban drops `Answer`s, and is logged once.

**Test.** `a_log_that_is_full_or_closed_does_not_stop_a_node`, `log_flood.rs`, and the two in `logging.rs`.

**Cost.** Two context switches for a line. Lines beyond the rate, or while the log is stuck, are lost and not counted.
