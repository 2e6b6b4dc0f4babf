# 219. G10: Python and Java never got past silent endpoints

Also G16.

**How it showed.** With the first three of ten endpoints paused, no call with a deadline under 15 s succeeded. Pauses of honest validators also used up a Python client's connections.

**Cause.** A call waits for three endpoints, and one that was silent at the deadline was not ejected, so every resend began with the same three. httpcore leaks a
connection when asyncio cancels its clean-up.

**Fix.** An endpoint that is silent at the deadline, or at its own timeout, is ejected as slow. A call's third attempt goes to an endpoint at random, so any number of silent
ones ahead of the honest costs only time. Python cancels through an anyio scope, and bounds its connections itself.

**Test.** `test_silent_endpoints.py`, `test_stalls.py` and `SilentEndpointsTest`.

**Cost.** One more task for each call in Python, which now names `anyio`, already a dependency of httpx.
