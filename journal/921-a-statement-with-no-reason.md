# 921. O35: a statement that ran out of time gave no reason

**How it showed.** In the outside check's `sdks`, with seed 4042, `epochal statement --json` ran out of time while every node restarted. It exited 1, but printed `"reason":null` where
[the documents](../docs/reference/json-output.md) promise `timed_out`. No answer was wrong.

**Cause.** The SDK wraps a failed call of a proved statement in an error of its own, which the command did not look into.

**Fix.** It now does, as it already did for the outbox. The SDK has no third such wrapper.

**Test.** `exit::tests::a_call_that_times_out_has_the_same_reason_whatever_made_it` fails without the fix. `sdks` then passed with the same seed, and of 28 statements that timed out against a paused network, all named the reason.

**Cost.** None.
