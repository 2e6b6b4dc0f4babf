"""Flow control for one client's submissions: how many are under way, and when one is sent again.

It is the Rust SDK's policy, for calls that hear no credit. Submissions wait in one queue before a validator
is chosen, so time spent there never counts against one, and a failover moves only what was in flight.
"""

import asyncio
import math

from . import limits


class Flow:
    """All times are those of `time.monotonic`."""

    def __init__(self, endpoints: int) -> None:
        self.width = limits.MAX_CONNECTIONS * min(endpoints, limits.MAX_SPREAD)
        """How many places there are."""
        self.places = asyncio.Semaphore(self.width)
        """A submission holds one while it is under way. The rest wait in the order in which they began."""
        self._latency = self._deviation = 0.0
        self._newest_answered = self._last_probe = -math.inf

    @property
    def timeout(self) -> float:
        """A latency that is unusually long at present."""
        return min(max(1.5 * self._latency + 4 * self._deviation, limits.MIN_TIMEOUT), limits.MAX_TIMEOUT)

    def on_answer(self, sent: float, now: float) -> None:
        """Records a receipt, with the estimator of RFC 6298."""
        error = now - sent - self._latency
        self._deviation += (abs(error) - self._deviation) / 4
        self._latency += error / 8
        self._newest_answered = max(self._newest_answered, sent)

    def claim_resend(self, sent: float, now: float) -> bool:
        """Whether a late submission may also go to another validator.

        It may once one that was sent well after it has been answered, as in RACK (RFC 8985). Until then the
        whole network may be stalled or overloaded. Resending would add to its load, so only probes go.
        """
        if self._newest_answered > sent + self.timeout / 2:
            return True
        if now < self._last_probe + limits.PROBE_GAP:
            return False
        self._last_probe = now
        return True
