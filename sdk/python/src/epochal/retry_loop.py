"""One call, put to one validator after another until an answer verifies or the deadline passes."""

import asyncio
import contextlib
import random
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from typing import Generic, TypeVar

from . import limits
from .endpoint import Endpoint, Problem, Unreachable
from .errors import Declined, Invalid, Malformed, OutcomeUnknown
from .fence import BehindRenewal
from .flow import Flow
from .trust import Behind, Diverges, Overruled, Retired

T = TypeVar("T")

LIES = (Malformed, Invalid, Overruled, Diverges)
ATTEMPT_ERRORS = (Unreachable, TimeoutError, Problem, Behind, BehindRenewal, Retired, *LIES)
"""What another validator, or the same one later, may do better than."""

_NOT_YET_KNOWN = {"UNKNOWN_SENDER", "WRONG_KEY", "NOT_FOUND"}
_OF_ONE_ENDPOINT = {"UNAUTHENTICATED", "CERTIFICATE_REJECTED", "WRONG_SCHEME", "NO_STATEMENTS"}
_HOPELESS = {"MALFORMED", "BAD_SIGNATURE", "FORBIDDEN", *_OF_ONE_ENDPOINT}

NEVER_SENT = "it was never sent, because it was waiting for the calls ahead of it"


def unknown(reason: str) -> OutcomeUnknown:
    return OutcomeUnknown(f"no verified answer in time; it is safe to resend the same ({reason})")


def may_decline(error: Exception) -> bool:
    """Whether the validator may not be worth asking again."""
    return isinstance(error, Problem) and error.code in _HOPELESS | _NOT_YET_KNOWN


class Unconfirmed(Problem):
    """An answer verifies, but too few endpoints vouch that its epoch has not closed."""

    def __init__(self, why: str) -> None:
        lack = "too few of the endpoints are up and have caught up to rule out retired keys"
        super().__init__("NOT_YET", f"{lack}: {why}")


class RetryLoop(Generic[T]):
    """`seen` is the highest position that the client had verified when the call began.

    A submission has its client's `flow`. Any other call is answered by one validator alone, so its silence is
    always that validator's fault.
    """

    def __init__(
        self,
        endpoints: Sequence[Endpoint],
        seen: int,
        attempt: Callable[[Endpoint], Awaitable[T]],
        flow: Flow | None = None,
    ) -> None:
        self._endpoints, self._seen, self._attempt, self._flow = endpoints, seen, attempt, flow
        self._waiting: dict[asyncio.Task[T], Endpoint] = {}
        self._sent: dict[Endpoint, float] = {}
        self._tries: Counter[Endpoint] = Counter()
        self._pauses: dict[Endpoint, float] = {}
        self._declined: dict[Endpoint, Problem] = {}
        self._failed: set[Endpoint] = set()
        self._is_unconfirmed = False
        self.reason = NEVER_SENT
        """Why there is no answer yet."""

    async def run(self, deadline: float) -> T:
        try:
            async with (
                asyncio.timeout(deadline),
                self._flow.places if self._flow else contextlib.nullcontext(),
            ):
                self.reason = "no validator answered"
                while not self._is_declined():
                    self._ask_another()
                    for task in await self._await_any():
                        try:
                            return self._answered(task)
                        except ATTEMPT_ERRORS as error:
                            self._note(self._waiting.pop(task), error)
        except TimeoutError:
            self.eject_silent()
        finally:
            for task in self._waiting:
                task.cancel()
            await asyncio.gather(*self._waiting, return_exceptions=True)
        if self._is_declined():
            problem = next(iter(self._declined.values()))
            advice = " (only a receipt is final, so do not sign this under a new sequence)"
            raise Declined(problem.code, str(problem) + (advice if self._flow else ""))
        raise unknown(self.reason)

    def eject_silent(self) -> None:
        """Called at a deadline, since a resend would otherwise begin with the same silent validators."""
        for endpoint in self._waiting.values():
            if time.monotonic() - self._sent[endpoint] >= limits.MIN_TIMEOUT:
                endpoint.eject(limits.EJECT_SLOW)

    async def _await_any(self) -> set[asyncio.Task[T]]:
        """The attempts that have ended, or none if it is time to ask another validator as well."""
        timeout = self._flow.timeout if self._flow else limits.MIN_TIMEOUT
        while True:
            done, _ = await asyncio.wait(self._waiting, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
            if done or not self._flow:
                return done
            if self._free() and self._flow.claim_resend(max(self._sent.values()), time.monotonic()):
                return done
            timeout = limits.PROBE_GAP

    def _free(self) -> list[Endpoint]:
        """The validators that may be asked next."""
        busy = {*self._waiting.values(), *self._declined}
        has_room = len(self._waiting) < limits.MAX_ATTEMPTS
        return [endpoint for endpoint in self._endpoints if has_room and endpoint not in busy]

    def _ask_another(self) -> None:
        """Prefers whoever has been asked least, then one with a connection to spare, then the order given.

        Being ejected counts as one try. If none has a connection to spare, the call joins the shortest queue.
        """

        def objections(each: Endpoint) -> tuple[int, bool, int]:
            queue = max(0, each.attempts + 1 - limits.MAX_CONNECTIONS)
            return self._tries[each] + each.is_ejected, each.is_ejected, queue

        if free := self._free():
            if len(self._waiting) == limits.MAX_ATTEMPTS - 1:
                # However many of the first are silent, the last attempt has a fair chance.
                random.shuffle(free)
            endpoint = min(free, key=objections)
            self._tries[endpoint] += 1
            self._sent[endpoint] = time.monotonic() + self._pauses.get(endpoint, 0)
            task = asyncio.create_task(self._ask(endpoint))
            endpoint.count(task)
            self._waiting[task] = endpoint

    async def _ask(self, endpoint: Endpoint) -> T:
        await asyncio.sleep(self._pauses.get(endpoint, 0))
        async with asyncio.timeout(limits.ATTEMPT_TIMEOUT):
            return await self._attempt(endpoint)

    def _answered(self, task: asyncio.Task[T]) -> T:
        answer = task.result()
        if self._flow:
            self._flow.on_answer(self._sent[self._waiting[task]], time.monotonic())
        for earlier, endpoint in self._waiting.items():
            if earlier is task:
                break
            endpoint.eject(limits.EJECT_SLOW)
        return answer

    def _note(self, endpoint: Endpoint, error: Exception) -> None:
        # That too few vouch says more than which of the others is unreachable, behind, or no node.
        if isinstance(error, Unconfirmed) or not self._is_unconfirmed:
            self._is_unconfirmed = isinstance(error, Unconfirmed)
            self.reason = f"{endpoint.url}: {str(error) or 'it is silent'}"
        pause = limits.MIN_PAUSE * 2 ** min(self._tries[endpoint] - 1, 8)
        self._failed.discard(endpoint)
        if isinstance(error, Problem):
            pause = max(pause, error.retry_after)
            # A validator that is behind may not yet know of a sender, a key or an entry.
            is_informed = error.position >= self._seen
            if error.code in _HOPELESS or (error.code in _NOT_YET_KNOWN and is_informed):
                self._declined[endpoint] = error
        elif not isinstance(error, Behind | BehindRenewal | Retired):
            self._failed.add(endpoint)
            down = limits.EJECT_SLOW if isinstance(error, TimeoutError) else limits.EJECT_DOWN
            endpoint.eject(limits.EJECT_BYZANTINE if isinstance(error, LIES) else down)
        # The jitter keeps calls that were refused together from coming back together.
        self._pauses[endpoint] = min(pause, limits.MAX_PAUSE) * random.uniform(1, 1.5)

    def _is_declined(self) -> bool:
        """The word of one, or of a minority, is not enough while others may answer."""
        # One member can be both among the given endpoints and among the listed ones.
        listed = sum(each.is_listed for each in self._declined)
        own = len(self._declined) - listed
        have_all = all(each in self._declined for each in self._endpoints)
        if have_all or self._another_may_differ():
            return have_all
        given = sum(not each.is_listed for each in self._endpoints)
        shares = (own, given), (listed, len(self._endpoints))
        are_many = any(some >= max(limits.REFUSALS, among / 2) for some, among in shares)
        return are_many or (max(own, listed) > 1 and self._others_failed())

    def _another_may_differ(self) -> bool:
        """However many validators keep no statements, or reject this client, another may not."""
        return any(problem.code in _OF_ONE_ENDPOINT for problem in self._declined.values())

    def _others_failed(self) -> bool:
        return all(each in self._declined or each in self._failed for each in self._endpoints)
