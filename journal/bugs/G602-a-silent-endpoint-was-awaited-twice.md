# G602. A call waited twice for a silent endpoint

**Found by** a tester of the gateway, as a lead.

**How it showed.** With one validator paused, 50 flawed payments took 12 s to reject.

**Cause.** A flawed payment catches up twice, and each question waits three seconds for the silent endpoint. A call needs a question that began after it, and that could not begin until the one before had ended.

**Fix.** Questions overlap, a quarter of a second apart. Each still waits for every endpoint, since the slowest may be the only honest one. So such a payment takes about 6 s.

**Test.** `a_caller_waits_for_a_silent_endpoint_once`.

**Cost.** Up to twelve questions are open while an endpoint is silent and callers wait.
