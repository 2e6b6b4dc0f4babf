# 390. X15: under full load the scrub never came round again

**How it showed.** By arithmetic, and then in the test below. The scrub reads 16,384 entries a second, and a pass ended at the head of the log, which grows by 30,000. So nothing before its random start was read until a restart.

**Cause.** The end of a pass moved with the log.

**Fix.** A pass ends where the log did when it began.

**Test.** `the_growth_of_the_log_does_not_keep_the_scrub_from_its_beginning`.

**Cost.** None. At that rate each pass still takes about three times as long as the one before, or fifteen times in the archive.
