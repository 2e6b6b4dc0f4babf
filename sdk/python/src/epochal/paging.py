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


Attempt = Callable[[Endpoint], Awaitable[Page[T]]]


@dataclass
class _Reader:
    source: Endpoint | None = None
    """Who gave the latest page."""
    leader: Endpoint | None = None
    head_start: float = 0
    total: int = 0
    """The items that it has ever had."""
    rate: float = 0
    """Items a second, between the last two trials. The rest is counted since the last."""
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
            reader.rate = reader.items / reader.waited
            reader.pages, reader.items, reader.waited = 0, 0, 0
            trial = asyncio.create_task(self._try_others(reader, 1, attempt, limits.ATTEMPT_TIMEOUT))
            self._trials.add(trial)
            trial.add_done_callback(self._trials.discard)
        if leader := reader.leader:
            page = await _ask_alone(leader, attempt, min(reader.head_start, deadline / 2))
            if reader.leader is leader and not (page and page.has_more and not page.is_scant):
                reader.leader = None
        page = page or await usual(began + deadline - time.monotonic())
        is_new, reader.source = reader.source is None, page.source
        if is_new and page.is_scant:
            # It may read no second page, so it waits for a trial of its first.
            patience = min(limits.ATTEMPT_TIMEOUT, (began + deadline - time.monotonic()) / 2)
            other = await self._try_others(reader, limits.FIRST_TRIAL_WIDTH, attempt, patience)
            page = other if other and other.items > page.items else page
        reader.pages, reader.items = reader.pages + 1, reader.items + page.items
        reader.total += page.items
        reader.waited += time.monotonic() - began
        self._readers.pop((what, start), None)
        self._readers[what, page.next] = reader
        if len(self._readers) > limits.MAX_READERS:
            del self._readers[next(iter(self._readers))]
        return page.content

    async def _try_others(
        self, reader: _Reader, width: int, attempt: Attempt[T], patience: float
    ) -> Page[T] | None:
        """One attempt at each of so many other endpoints than the reader's last. The first page ends it."""
        others = [each for each in self._endpoints if each is not reader.source]
        began, before = time.monotonic(), reader.total
        page = await _ask_any(random.sample(others, min(width, len(others))), attempt, patience)
        took = time.monotonic() - began
        if page and page.items > 2 * reader.rate * took:
            # A liar could hold a page back to stall the next. One that is short, or old news, earns no time.
            earns = page.items >= limits.PAGE_ENTRIES and page.items > 2 * (reader.total - before)
            reader.leader, reader.head_start = page.source, limits.MIN_TIMEOUT + (2 * took if earns else 0)
        return page

    async def close(self) -> None:
        for trial in self._trials:
            trial.cancel()
        await asyncio.gather(*self._trials, return_exceptions=True)


async def _ask_alone(endpoint: Endpoint, attempt: Attempt[T], patience: float) -> Page[T] | None:
    """A failure that matters, such as a conflict, is met again by the usual call."""
    with contextlib.suppress(EpochalError, TimeoutError):
        async with asyncio.timeout(patience):
            return await attempt(endpoint)
    return None


async def _ask_any(endpoints: Sequence[Endpoint], attempt: Attempt[T], patience: float) -> Page[T] | None:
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
