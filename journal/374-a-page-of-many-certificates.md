# 374. V22: a page with many certificates outlasted a Python call's deadline

**How it showed.** An endpoint answered for a statement with 3,000 receipts, each under another true certificate than the last. A call with a deadline of two seconds took over eight.
No other call of that client ran meanwhile. A feed's page is verified in the same way.

**Cause.** The certificates were verified one after another on the event loop, and nothing between them let it run. Rust and Java verify on other threads.

**Fix.** The loop runs before each commit proof is verified, so the deadline ends the call, and another endpoint can overtake the liar.

**Test.** `test_a_page_with_many_certificates_does_not_outlast_the_deadline`.

**Cost.** One turn of the event loop for each commit proof.
