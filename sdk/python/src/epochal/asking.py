"""One call, put to one validator after another until an answer verifies or the deadline passes."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from typing import Generic, TypeVar

from . import limits
from .endpoint import Endpoint, Problem, Unreachable
from .errors import Declined, Invalid, Malformed, OutcomeUnknown
from .trust import Behind, Diverges, Overruled, Retired

T = TypeVar("T")

LIES = (Malformed, Invalid, Overruled, Diverges)
SETBACKS = (Unreachable, TimeoutError, Problem, Behind, Retired, *LIES)
"""What another validator, or the same one later, may do better than."""

_NOT_YET_KNOWN = {"UNKNOWN_SENDER", "WRONG_KEY", "NOT_FOUND"}
_OF_ONE_ENDPOINT = {"UNAUTHENTICATED", "CERTIFICATE_REJECTED", "WRONG_SCHEME", "NO_STATEMENTS"}
_HOPELESS = {"MALFORMED", "BAD_SIGNATURE", *_OF_ONE_ENDPOINT}


class Asking(Generic[T]):
    """`seen` is the highest position that the client had verified when the call began."""

    def __init__(
        self, endpoints: Sequence[Endpoint], seen: int, attempt: Callable[[Endpoint], Awaitable[T]]
    ) -> None:
        self._endpoints, self._seen, self._attempt = endpoints, seen, attempt
        self._waiting: dict[asyncio.Task[T], Endpoint] = {}
        self._tries: Counter[Endpoint] = Counter()
        self._pauses: dict[Endpoint, float] = {}
        self._declined: dict[Endpoint, Problem] = {}
        self._failed: set[Endpoint] = set()
        self._reason = "no validator answered"

    async def run(self, deadline: float) -> T:
        try:
            async with asyncio.timeout(deadline):
                while not self._is_declined():
                    self._ask_another()
                    done, _ = await asyncio.wait(
                        self._waiting, timeout=limits.PATIENCE, return_when=asyncio.FIRST_COMPLETED
                    )
                    for task in done:
                        try:
                            return self._answered(task)
                        except SETBACKS as setback:
                            self._note(self._waiting.pop(task), setback)
        except TimeoutError:
            pass
        finally:
            for task in self._waiting:
                task.cancel()
            await asyncio.gather(*self._waiting, return_exceptions=True)
        if self._is_declined():
            problem = next(iter(self._declined.values()))
            raise Declined(problem.code, str(problem))
        raise OutcomeUnknown(f"no verified answer in time; it is safe to resend the same ({self._reason})")

    def _ask_another(self) -> None:
        """Prefers whoever has been asked least, then the order given. Being shunned counts as one try."""
        busy = {*self._waiting.values(), *self._declined}
        free = [endpoint for endpoint in self._endpoints if endpoint not in busy]
        if free and len(self._waiting) < limits.MAX_ATTEMPTS:
            endpoint = min(free, key=lambda each: (self._tries[each] + each.is_shunned, each.is_shunned))
            self._tries[endpoint] += 1
            self._waiting[asyncio.create_task(self._ask(endpoint))] = endpoint

    async def _ask(self, endpoint: Endpoint) -> T:
        await asyncio.sleep(self._pauses.get(endpoint, 0))
        async with asyncio.timeout(limits.ATTEMPT_TIMEOUT):
            return await self._attempt(endpoint)

    def _answered(self, task: asyncio.Task[T]) -> T:
        answer = task.result()
        for earlier, endpoint in self._waiting.items():
            if earlier is task:
                break
            endpoint.shun(limits.SHUN_SLOW)
        return answer

    def _note(self, endpoint: Endpoint, setback: Exception) -> None:
        self._reason = f"{endpoint.url}: {str(setback) or 'it is silent'}"
        pause = limits.MIN_PAUSE * 2 ** min(self._tries[endpoint] - 1, 8)
        self._failed.discard(endpoint)
        if isinstance(setback, Problem):
            pause = max(pause, setback.retry_after)
            # A validator that is behind may not yet know of a sender, a key or an entry.
            is_informed = setback.position >= self._seen
            if setback.code in _HOPELESS or (setback.code in _NOT_YET_KNOWN and is_informed):
                self._declined[endpoint] = setback
        elif not isinstance(setback, Behind | Retired):
            self._failed.add(endpoint)
            endpoint.shun(limits.SHUN_LIAR if isinstance(setback, LIES) else limits.SHUN_DOWN)
        self._pauses[endpoint] = min(pause, limits.MAX_PAUSE)

    def _is_declined(self) -> bool:
        """One validator's word is not enough, unless there is no other to ask."""
        count = len(self._declined)
        if self._another_may_differ():
            return count == len(self._endpoints)
        return count >= min(limits.REFUSALS, len(self._endpoints)) or (count > 1 and self._others_failed())

    def _another_may_differ(self) -> bool:
        """However many validators keep no statements, or reject this client, another may not."""
        return any(problem.code in _OF_ONE_ENDPOINT for problem in self._declined.values())

    def _others_failed(self) -> bool:
        return len(self._declined) + len(self._failed) == len(self._endpoints)
