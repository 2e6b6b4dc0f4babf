"""Gathers the calls that run at once into batches, which share an exchange and the check of a certificate.

A batch goes through the same `RetryLoop` as a lone call. Each attempt sends those of its calls that are still
unanswered, and each call returns as soon as its own answer is verified.
"""

import asyncio
import itertools
import math
from collections import deque
from collections.abc import Awaitable, Callable, Mapping
from typing import Generic, Protocol, TypeVar

from . import limits
from .endpoint import Endpoint, NoBatches, Problem, Unreachable
from .errors import Declined, OutcomeUnknown
from .retry_loop import ATTEMPT_ERRORS, LIES, NEVER_SENT, RetryLoop, may_decline, unknown

Q = TypeVar("Q")
A = TypeVar("A")
_Q = TypeVar("_Q", contravariant=True)
_A = TypeVar("_A", covariant=True)
_TICK, _NEVER = 0.01, 1e12


class Method(Protocol[_Q, _A]):
    """How one batch asks its questions, and verifies their answers."""

    async def ask_one(self, endpoint: Endpoint, question: _Q, /) -> _A: ...

    async def ask_all(
        self, endpoint: Endpoint, questions: Mapping[int, _Q], tell: Callable[[int, _A | Problem], None], /
    ) -> None:
        """Tells each verified answer, or problem, under its question's tag."""

    def retry_loop(self, attempt: Callable[[Endpoint], Awaitable[None]], /) -> RetryLoop[None]: ...


class _Call(Generic[Q, A]):
    __slots__ = ("answer", "due", "question", "retry_loop", "units")

    def __init__(self, question: Q, units: int, due: float, answer: asyncio.Future[A]) -> None:
        self.question, self.units, self.due, self.answer = question, units, due, answer
        self.retry_loop: RetryLoop[None] | None = None
        """That of its batch, once it has left the queue."""

    def fail(self, error: Exception) -> None:
        if not self.answer.done():
            self.answer.set_exception(error)

    def expire(self) -> None:
        if self.retry_loop:
            self.retry_loop.eject_silent()
        self.fail(unknown(self.retry_loop.reason if self.retry_loop else NEVER_SENT))


class Batcher(Generic[Q, A]):
    """Calls leave in the order in which they began. One that finds none under way does not wait."""

    def __init__(self, begin: Callable[[], Method[Q, A]], window: int, places: float = math.inf) -> None:
        """`begin` is called for each batch after all its calls began. `window` bounds the units under way.

        Only `places` batches can be sent at once. No more are cut, so calls that wait leave together.
        """
        self._begin, self._room, self._places = begin, window, places
        self._queue = deque[_Call[Q, A]]()
        self._batches: dict[asyncio.Task[None], list[_Call[Q, A]]] = {}
        self._timer: asyncio.TimerHandle | None = None
        self._last_left = 0.0
        self._expiries: dict[int, tuple[asyncio.TimerHandle, set[_Call[Q, A]]]] = {}
        """The calls that are due in each tick share a timer."""

    async def ask(self, question: Q, units: int, deadline: float) -> A:
        loop = asyncio.get_running_loop()
        call: _Call[Q, A] = _Call(question, units, loop.time() + deadline, loop.create_future())
        tick = math.ceil(min(call.due, _NEVER) / _TICK)
        if tick not in self._expiries:
            self._expiries[tick] = loop.call_at(tick * _TICK, self._expire, tick), set()
        timer, due_together = self._expiries[tick]
        due_together.add(call)
        self._queue.append(call)
        self._schedule(loop)
        try:
            return await call.answer
        finally:
            due_together.remove(call)
            if not due_together:
                timer.cancel()
                del self._expiries[tick]
            if call.retry_loop:
                self._room += units
                self._schedule(loop)

    async def close(self) -> None:
        for call in itertools.chain(self._queue, *self._batches.values()):
            call.fail(OutcomeUnknown("the client was closed; it is safe to resend the same"))
        for batch in self._batches:
            batch.cancel()
        await asyncio.gather(*self._batches, return_exceptions=True)

    def _expire(self, tick: int) -> None:
        for call in self._expiries[tick][1]:
            call.expire()

    def _schedule(self, loop: asyncio.AbstractEventLoop) -> None:
        """Each batch has a high fixed cost. So the more are under way, the longer the next gathers."""
        if self._queue and not self._timer:
            gap = min(len(self._batches) * limits.GATHER_STEP, limits.MAX_GATHER)
            self._timer = loop.call_at(self._last_left + gap, self._send_queued, loop)

    def _send_queued(self, loop: asyncio.AbstractEventLoop) -> None:
        self._timer, self._last_left = None, loop.time()
        while self._queue and self._queue[0].answer.done():
            self._queue.popleft()  # Calls that end unsent must not pile up in a long outage.
        while self._queue and self._room > 0 and len(self._batches) < self._places:
            calls, units = [], 0
            while self._queue and units + self._queue[0].units <= limits.BATCH_UNITS:
                if not (call := self._queue.popleft()).answer.done():
                    calls.append(call)
                    units += call.units
            if calls:
                self._start(calls)

    def _start(self, calls: list[_Call[Q, A]]) -> None:
        try:
            method = self._begin()
            retry_loop = method.retry_loop(lambda endpoint: _attempt(method, calls, endpoint))
        except Exception as error:
            for call in calls:
                call.fail(error)
            return
        for call in calls:
            self._room -= 0 if call.retry_loop else call.units
            call.retry_loop = retry_loop
        batch = asyncio.create_task(self._run(retry_loop, calls))
        self._batches[batch] = calls
        batch.add_done_callback(self._on_ended)

    def _on_ended(self, batch: asyncio.Task[None]) -> None:
        del self._batches[batch]
        self._schedule(batch.get_loop())

    async def _run(self, retry_loop: RetryLoop[None], calls: list[_Call[Q, A]]) -> None:
        try:
            await retry_loop.run(max(call.due for call in calls) - asyncio.get_running_loop().time())
        except Exception as error:
            for call in calls:
                if isinstance(error, Declined) and len(calls) > 1 and not call.answer.done():
                    self._start([call])  # Each may have been declined for a reason of its own.
                else:
                    call.fail(error)


async def _attempt(method: Method[Q, A], calls: list[_Call[Q, A]], endpoint: Endpoint) -> None:
    """Raises unless every call has ended."""
    questions = {tag: call.question for tag, call in enumerate(calls) if not call.answer.done()}
    errors: dict[int, Exception] = {}

    def tell(tag: int, answer: A | Exception) -> None:
        if isinstance(answer, Exception):
            errors[tag] = answer
        elif not calls[tag].answer.done():
            calls[tag].answer.set_result(answer)

    async def ask_one(tag: int) -> None:
        async with endpoint.lone_calls:
            try:
                if not calls[tag].answer.done():
                    tell(tag, await method.ask_one(endpoint, questions[tag]))
            except ATTEMPT_ERRORS as error:
                tell(tag, error)
            except Exception as error:
                calls[tag].fail(error)

    try:
        if len(questions) < 2:
            raise NoBatches
        await method.ask_all(endpoint, questions, tell)
    except NoBatches:
        await asyncio.gather(*map(ask_one, questions))
    unanswered = (tag for tag in questions if not calls[tag].answer.done())
    if left := [errors.get(tag) or Unreachable("it left a call unanswered") for tag in unanswered]:
        raise min(left, key=_mildness)


def _mildness(error: Exception) -> tuple[bool, bool]:
    """One lie counts against a validator. It declines a batch only by declining all that is left."""
    return not isinstance(error, LIES), may_decline(error)
