"""Reads of page after page, which a liar may make as short or as slow as it likes.

So a reader regularly puts a call to another endpoint as well, in the background. If that *trial* gives over
twice as many items a second as the reader has been getting, its endpoint *leads*: it is asked first, and
alone, for as long as it gives full pages in time.
"""

import asyncio
import contextlib
import random
import time
from collections.abc import Awaitable, Callable, Hashable, Sequence
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

from . import limits
from .endpoint import Endpoint
from .errors import EpochalError
from .trust import Behind, Retired

T = TypeVar("T")


@dataclass(frozen=True)
class Page(Generic[T]):
    """One endpoint's verified answer."""

    content: T
    source: Endpoint
    items: int
    next: int
    """Where its reader will go on."""
    has_more: bool
    is_scant: bool
    """Whether it has more after it, and is shorter than an honest node would usually make it."""
    head: int = 0
    """For a page of the log, the position of the ledger head that proves it."""

    @property
    def end(self) -> int:
        """It proves that there is something to read before this."""
        return max(self.next + self.has_more, self.head + 1)


Attempt = Callable[[Endpoint], Awaitable[Page[T]]]


@dataclass
class _Reader:
    source: Endpoint | None = None
    """Who gave the latest page."""
    leader: Endpoint | None = None
    head_start: float = 0
    end: int = 0
    """The furthest end of its pages and its trials."""
    was_behind: bool = False
    """Whether it had a backlog at every call between the last two trials, so its rate is no quiet log's."""
    rate: float = 0
    """Items a second, in that time. The rest is counted since the last trial."""
    has_caught_up: bool = False
    pages: int = 0
    items: int = 0
    waited: float = 0


class Readers:
    """A reader is known by what it reads, and by where its next page begins."""

    def __init__(self, endpoints: Sequence[Endpoint]) -> None:
        self._endpoints = endpoints
        self._readers: dict[tuple[Hashable, int], _Reader] = {}
        self._trials: set[asyncio.Task[Any]] = set()

    async def read(
        self,
        what: Hashable,
        start: int,
        attempt: Attempt[T],
        usual: Callable[[float], Awaitable[Page[T]]],
        deadline: float,
    ) -> T:
        """`usual` puts the call to the endpoints in their usual order, within the time that it is given."""
        began, page = time.monotonic(), None
        reader = self._readers.get((what, start)) or _Reader()
        if reader.pages >= limits.TRIAL_PAGES and reader.waited >= limits.TRIAL_GAP:
            reader.rate, reader.was_behind = reader.items / reader.waited, not reader.has_caught_up
            reader.has_caught_up, reader.pages, reader.items, reader.waited = False, 0, 0, 0
            trial = asyncio.create_task(self._try_others(reader, 1, attempt, None))
            self._trials.add(trial)
            trial.add_done_callback(self._trials.discard)
        reader.has_caught_up |= start >= reader.end
        if leader := reader.leader:
            page = await _ask_alone(leader, attempt, min(reader.head_start, deadline / 2))
            if reader.leader is leader and not (page and page.has_more and not page.is_scant):
                reader.leader = None
        page = page or await usual(began + deadline - time.monotonic())
        is_new, reader.source = reader.source is None, page.source
        if is_new and page.is_scant:
            # It may read no second page, so it waits for a trial of its first.
            patience = (began + deadline - time.monotonic()) / 2
            other = await self._try_others(reader, limits.FIRST_TRIAL_WIDTH, attempt, patience)
            page = other if other and other.items > page.items else page
        reader.pages, reader.items = reader.pages + 1, reader.items + page.items
        reader.end = max(reader.end, page.end)
        reader.waited += time.monotonic() - began
        self._readers.pop((what, start), None)
        self._readers[what, page.next] = reader
        if len(self._readers) > limits.MAX_READERS:
            del self._readers[next(iter(self._readers))]
        return page.content

    async def _try_others(
        self, reader: _Reader, width: int, attempt: Attempt[T], patience: float | None
    ) -> Page[T] | None:
        """Asks each of so many other endpoints than the reader's last. The first page ends it."""
        others = [each for each in self._endpoints if each is not reader.source]
        began = time.monotonic()
        page = await _ask_any(random.sample(others, min(width, len(others))), attempt, patience)
        took = time.monotonic() - began
        reader.end = max(reader.end, page.end if page else 0)
        if page and page.items > 2 * reader.rate * took:
            # A liar could hold a page back to stall the next.
            # So one that is short, or only beats a quiet log, earns no time.
            earns = page.items >= limits.PAGE_ENTRIES and reader.was_behind
            reader.leader, reader.head_start = page.source, limits.MIN_TIMEOUT + (2 * took if earns else 0)
        return page

    async def close(self) -> None:
        for trial in self._trials:
            trial.cancel()
        await asyncio.gather(*self._trials, return_exceptions=True)


async def _ask_alone(endpoint: Endpoint, attempt: Attempt[T], patience: float | None) -> Page[T] | None:
    """A failure that matters, such as a conflict, is met again by the usual call."""
    with contextlib.suppress(EpochalError, TimeoutError):
        async with asyncio.timeout(patience):
            # It is asked once more if a close has retired the page's proof on its way.
            with contextlib.suppress(Behind, Retired):
                return await asyncio.wait_for(attempt(endpoint), limits.ATTEMPT_TIMEOUT)
            return await asyncio.wait_for(attempt(endpoint), limits.ATTEMPT_TIMEOUT)
    return None


async def _ask_any(
    endpoints: Sequence[Endpoint], attempt: Attempt[T], patience: float | None
) -> Page[T] | None:
    tasks = [asyncio.create_task(_ask_alone(each, attempt, patience)) for each in endpoints]
    try:
        for ended in asyncio.as_completed(tasks):
            if page := await ended:
                return page
        return None
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
