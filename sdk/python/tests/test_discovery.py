"""A recent digest is found at once, however old the network is."""

import asyncio
from itertools import takewhile

import pytest

from epochal.discovery import likeliest_first
from epochal.endpoint import Problem


def searched(epochs: int, claimed: int) -> list[int]:
    async def fetch(start: int) -> tuple[list[int], int]:
        return list(range(start, min(epochs, start + (8 if start == 0 else 3)))), claimed

    async def search() -> list[int]:
        return [epoch async for epoch in likeliest_first(fetch)]

    return asyncio.run(search())


@pytest.mark.parametrize(("epochs", "claimed"), [(1, 1), (9, 9), (9, 10), (100, 0), (5000, 5000)])
def test_every_checkpoint_is_searched(epochs: int, claimed: int) -> None:
    assert set(searched(epochs, claimed)) == set(range(epochs))


def test_the_newest_come_early_and_a_false_epoch_ends_the_search() -> None:
    assert {0, 4999, 4980} <= set(searched(5000, 5000)[:40])
    assert len(searched(5000, 1 << 60)) == 8


@pytest.mark.parametrize(
    "missing", [range(1), range(30), range(49), range(2, 3), range(42, 43), range(45, 49)]
)
def test_the_checkpoints_after_those_that_are_missing_are_searched(missing: range) -> None:
    seen = set()

    async def fetch(start: int) -> tuple[list[int], int]:
        if start in missing:
            raise Problem("HISTORY_MISSING", "it is waived")
        return list(takewhile(lambda epoch: epoch not in missing, range(start, min(50, start + 8)))), 50

    async def search() -> None:
        async for epoch in likeliest_first(fetch):
            seen.add(epoch)

    with pytest.raises(Problem, match="waived"):
        asyncio.run(search())
    assert seen >= set(range(missing.stop, 50))
