"""The order in which a validator's checkpoints are searched for a digest."""

from collections.abc import AsyncIterator, Awaitable, Callable
from typing import TypeVar

T = TypeVar("T")

_USUAL_PAGE = 8


async def likeliest_first(fetch: Callable[[int], Awaitable[tuple[list[T], int]]]) -> AsyncIterator[T]:
    """Those of the first page, and then the rest from the newest back, since a digest soon expires.

    `fetch` gives the page from an epoch on, and the epoch that the validator says it is in.
    """
    page, epoch = await fetch(0)
    for item in page:
        yield item
    lowest, step = len(page), len(page) or _USUAL_PAGE
    start, end = max(lowest, epoch - step), 1 << 64
    while start < end:
        at = start
        while at < end and (page := (await fetch(at))[0]):
            for item in page:
                yield item
            at += len(page)
        if at == start:
            return
        start, end = max(lowest, start - step), start
