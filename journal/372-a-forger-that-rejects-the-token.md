# 372. V20: a forger that rejected the token got its receipt believed

A break of the fix for [V8](360-enough-endpoints-must-vouch.md).

**How it showed.** A client had two endpoints, and the honest one was down. The other held retired keys, rejected the token when it was asked for checkpoints, and answered every other call.
Each SDK returned its forged receipt. Two such forgers also deceived a client with five endpoints.

**Cause.** An endpoint that rejects the token is left out when *enough* is reckoned. But it still counted among those that hold a log, so it lowered the bar and then met it.

**Fix.** In all three SDKs, the holders are counted among the same endpoints from which the bar is reckoned.

**Tests.** `forgers_that_reject_the_token_in_a_poll_do_not_vouch_for_a_receipt`, and its likes in `test_slow_honest.py` and `DistantTest`, which have only the first case.

**Cost.** None.
