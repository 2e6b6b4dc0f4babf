"""Confirms a log while no poll succeeds, as in a halt, by asking a client's endpoints whether they hold it.

Each ledger head is asked about once, and an endpoint that could not be asked is left alone for a while.
So the calls and connections do not grow with the receipts.
"""

import asyncio
import time
from collections.abc import Sequence

from . import limits
from .certificates import LedgerHead
from .codec import decode
from .endpoint import Endpoint, Unreachable, unbase64
from .proofs import LogPage, RangeProof
from .retry_loop import ATTEMPT_ERRORS


def enough_of(endpoints: int) -> int:
    """How many of a profile's endpoints are enough to vouch: half, and one only if it is the only one."""
    return 1 if endpoints < 2 else max(2, (endpoints + 1) // 2)


class LogHolders:
    def __init__(self, endpoints: Sequence[Endpoint]) -> None:
        self._left_until = dict.fromkeys(endpoints, 0.0)
        self.findings: dict[LedgerHead, asyncio.Task[bool]] = {}
        """Whether enough hold the log of each recent head. The oldest is first."""

    async def are_enough(self, head: LedgerHead, sender: Endpoint) -> bool:
        """Whether enough hold the log that this head certifies. Its sender does, if it is one of them."""
        missing = enough_of(len(self._left_until)) - (sender in self._left_until)
        if not missing:
            return True
        if head not in self.findings:
            for old in [*self.findings][: -limits.KEPT_FINDINGS]:
                del self.findings[old]
            self.findings[head] = asyncio.create_task(self._find(head, sender, missing))
        return await asyncio.shield(self.findings[head])

    async def _find(self, head: LedgerHead, sender: Endpoint, missing: int) -> bool:
        others = (each for each, until in self._left_until.items() if until <= time.monotonic())
        waiting = {asyncio.create_task(self._holds(each, head)) for each in others if each is not sender}
        try:
            while 0 < missing <= len(waiting):
                done, waiting = await asyncio.wait(waiting, return_when=asyncio.FIRST_COMPLETED)
                missing -= sum(task.result() for task in done)
        finally:
            for task in waiting:
                task.cancel()
        if missing > 0:
            asyncio.get_running_loop().call_later(limits.HOLDER_PAUSE, self.findings.pop, head, None)
        return missing <= 0

    async def _holds(self, endpoint: Endpoint, head: LedgerHead) -> bool:
        """Whether the head's log begins the validator's, which is true even if it has missed a close."""
        try:
            async with asyncio.timeout(limits.POLL_TIMEOUT):
                answer = await endpoint.call("get_log", {"from": str(head.position), "limit": 1})
            page = decode(LogPage, unbase64(answer.get("page")))
            RangeProof(page.proof.before, ()).verify(page.entries[:1], head)
        except ATTEMPT_ERRORS as error:
            if isinstance(error, Unreachable | TimeoutError):
                self._left_until[endpoint] = time.monotonic() + limits.HOLDER_PAUSE
            return False
        return True
