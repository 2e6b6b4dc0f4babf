"""A recent digest is found at once, however old the network is."""

import asyncio

import pytest

from epochal.discovery import likeliest_first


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
