# 781. BUG: W34, with links that keep breaking, one attacker keeps a transfer out of the log

**Since [traced and fixed](845-catching-up-is-a-step.md).** No answer is wrong, but it breaks [promises P11 and P15](../docs/reference/promises.md). It is what remains of [W31](711-links-that-keep-breaking.md).

**How it showed.** In [W27](628-challenges-reset-the-time-of-failures.md)'s attack, with links that broke every ten minutes, no transfer was placed in eight simulated hours.

**Cause.** It was not traced. Only longer timeouts end those failures, and new connections still reset the time of failures, though ever more seldom.

**No fix was tried** beyond W31's.

**Test.** `slow_network::links_that_keep_breaking_do_not_keep_timeouts_from_growing_by_failures_alone`, which was expected to fail. It allows three hours, like W27's test, which breaks no link and passes.
