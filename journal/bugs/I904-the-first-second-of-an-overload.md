# I904. The first second of a sudden overload is let in, and waits (open)

**Found by** the test of [shedding](../2801-a-gateway-that-stays-bounded.md#shedding-load), which had then been narrowed to leave out an overload's first two seconds.

**Cause.** A gateway refuses nothing in a backlog's first second. If calls come ten times as fast as they are served, that second's take ten to finish. In the test's model they wait for up to 9.5 s, and later ones for 3.

**Why it is open.** Until the first receipts come, a burst on a healthy network looks just like an overload. No rule that decides as a call arrives can refuse the one and let the other in.

| Option | Verdict |
|---|---|
| A shorter grace | It would have to be under 0.4 s here, and a healthy network's receipts can take longer |
| A lower bound on the backlog | The right one depends on the rate, which is not known yet |
| Keep calls beyond what has lately finished waiting, not begun, and refuse those that have waited for a second | It should bound every wait. But a healthy burst would then need a round trip for each doubling. Not built or measured |

**Test.** `an_overload_is_refused_and_what_is_let_in_waits_only_for_seconds`, which counts every call.
