# 133. E10: a failed export destroyed the last one

**How it showed.** `log --export` with no node in reach left 14 bytes of a good export, and `audit` then called the log WRONG.

**Cause.** The file was truncated before the first call, and a file without its last certificate was judged as a log.

**Fix.** The export is [a draft until it is whole](121-outputs-overwrote-keys.md). A file that does not end with a certificate is called incomplete.

**Test.** `an_export_that_fails_neither_destroys_the_last_one_nor_makes_the_log_look_false`.

**Cost.** Room for both exports while the new one is written.
