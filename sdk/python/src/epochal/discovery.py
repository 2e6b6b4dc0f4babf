"""The order in which a validator's checkpoints are searched for a digest."""

from collections.abc import AsyncIterator, Awaitable, Callable
from typing import TypeVar

from .endpoint import Problem

T = TypeVar("T")

_USUAL_PAGE = 8
# The page of this epoch is empty, and tells only which epoch the validator is in.
_NEVER = (1 << 63) - 1


async def likeliest_first(fetch: Callable[[int], Awaitable[tuple[list[T], int]]]) -> AsyncIterator[T]:
    """Those of the first page, and then the rest from the newest back, since a digest soon expires.

    `fetch` gives the page from an epoch on, and the epoch that the validator says it is in. A checkpoint that
    is missing may have been waived, so it is passed over, and its problem is raised only at the end.
    """
    missing: Problem | None = None

    async def fetch_held(start: int) -> tuple[list[T], int]:
        nonlocal missing
        for at in range(start, start + _USUAL_PAGE):
            try:
                return await fetch(at)
            except Problem as problem:
                if problem.code != "HISTORY_MISSING":
                    raise
                missing = problem
        return await fetch(_NEVER)

    page, epoch = await fetch_held(0)
    for item in page:
        yield item
    lowest, step = len(page), len(page) or _USUAL_PAGE
    start, end = max(lowest, epoch - step), 1 << 64
    while start < end:
        at = start
        while at < end and (page := (await fetch_held(at))[0]):
            for item in page:
                yield item
            at += len(page)
        if at == start:
            break
        start, end = max(lowest, start - step), start
    if missing:
        raise missing
