# 217. G4: one HTTP header stopped a Python client for good

**How it showed.** A bad `Location` made every call raise, and one bad cookie stopped all polls, so a service answered 400 for a payment that had settled.

**Cause.** Only httpx's own errors counted as a failed attempt, and the client kept cookies.

**Fix.** Any error of an exchange is a failed attempt at that endpoint. No cookie is kept.

**Test.** `test_hostile_http.py`.

**Cost.** None.
