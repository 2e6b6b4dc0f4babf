"""A bundler gives each transfer its own outcome, and pays it once wherever its program is killed."""

import asyncio
import multiprocessing
import os
import signal
import sqlite3
from pathlib import Path

import pytest
from conftest import Localnet, balance_of

import epochal
from epochal import AsyncClient, Bundler, Refusal, Request, Transfer

ROWS = 600


def refusal_for(row: int) -> Refusal | None:
    return Refusal.INSUFFICIENT_FUNDS if row % 7 == 0 else None


async def pay_rows(folder: Path, database: Path, first: int, death: tuple[str, int]) -> None:
    """A service that follows the guide, and dies at that moment of that bundle."""
    rows = sqlite3.connect(database)
    rows.execute("create table if not exists marks (row primary key, request, place)")

    async def store(request: Request, names: list[int]) -> None:
        if death == ("signed", request.sequence - first):
            os.kill(os.getpid(), signal.SIGKILL)
        with rows:
            marks = [(row, bytes(request), index) for index, row in enumerate(names)]
            rows.executemany("insert into marks values (?, ?, ?)", marks)
        await asyncio.sleep(0.02)
        if death == ("stored", request.sequence - first):
            os.kill(os.getpid(), signal.SIGKILL)

    client = await AsyncClient.connect(epochal.Profile.read(folder / "epochal.toml"))
    marked = rows.execute("select * from marks").fetchall()
    receipts = {data: await client.submit(Request(data), 120) for data in {mark[1] for mark in marked}}
    assert all(epochal.refusal_of(receipts[data], index) == refusal_for(row) for row, data, index in marked)

    key, sender = epochal.SecretKey.read(folder / "client.key"), epochal.Sender.client(0)
    signer = epochal.Signer(client.light_client.network, key, sender, first + len(receipts))
    bundler = Bundler(client, signer, 0.02, store)
    unmarked = set(range(ROWS)) - {mark[0] for mark in marked}
    added = {row: bundler.add(row, Transfer(0, 1, 1 if row % 7 else 1 << 60)) for row in unmarked}
    for row, bundled in added.items():
        assert (await bundled.outcome(120)).refusal == refusal_for(row)


def service(folder: Path, database: Path, first: int, death: tuple[str, int]) -> None:
    asyncio.run(pay_rows(folder, database, first, death))


def test_a_service_that_is_killed_again_and_again_pays_each_transfer_once(
    localnet: Localnet, client: epochal.Client, tmp_path: Path
) -> None:
    before, first = balance_of(client, 1), localnet.signer(client).next_sequence
    for death in [("stored", 0), ("signed", 3), ("stored", 6), ("never", 0)]:
        arguments = localnet.folder, tmp_path / "rows", first, death
        process = multiprocessing.get_context("spawn").Process(target=service, args=arguments)
        process.start()
        process.join()
        assert process.exitcode == (0 if death[0] == "never" else -signal.SIGKILL)
    assert balance_of(client, 1) - before == sum(refusal_for(row) is None for row in range(ROWS))


def test_deadlines_part_bundles_and_neither_a_timeout_nor_a_failed_store_signs_a_transfer_again(
    localnet: Localnet, client: epochal.Client
) -> None:
    before, signer = balance_of(client, 1), localnet.signer(client)
    offered: list[str] = []

    async def pay() -> None:
        disk = asyncio.Event()

        async def store(_: Request, names: list[str]) -> None:
            offered.append("".join(names))
            await disk.wait()
            if names == ["d"]:
                raise OSError("the disk is full")

        bundler = Bundler(await AsyncClient.connect(localnet.profile), signer, 0.02, store)
        deadlines = {"a": None, "b": 1, "c": None}
        added = [bundler.add(name, Transfer(0, 1, 1), until) for name, until in deadlines.items()]
        with pytest.raises(epochal.Malformed):
            bundler.add("x", Transfer(0, 1, -1))
        with pytest.raises(epochal.OutcomeUnknown):
            await added[0].outcome(0.2)
        disk.set()
        assert [(await each.outcome(120)).refusal for each in added] == [None, Refusal.LATE, None]
        for name in "de":
            with pytest.raises(epochal.BundlerStopped, match="the disk is full"):
                await bundler.add(name, Transfer(0, 1, 1)).outcome()

    asyncio.run(pay())
    assert (offered, balance_of(client, 1) - before) == (["ac", "b", "d"], 2)


def test_a_bundle_that_was_declined_is_sent_again_though_its_callers_have_gone(
    localnet: Localnet, client: epochal.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    before, signer, submit = balance_of(client, 1), localnet.signer(client), AsyncClient.submit
    failures, is_paid = [epochal.Declined("UNAUTHENTICATED", "the credential has lapsed")], asyncio.Event()

    async def fail_first(self: AsyncClient, request: Request, deadline: float) -> epochal.Receipt:
        if failures:
            raise failures.pop()
        receipt = await submit(self, request, deadline)
        is_paid.set()
        return receipt

    async def pay() -> int:
        async with await AsyncClient.connect(localnet.profile) as own, asyncio.timeout(60):
            Bundler[str](own, signer, 0, lambda *_: asyncio.sleep(0)).add("a", Transfer(0, 1, 1))
            await is_paid.wait()
            return own.seen

    monkeypatch.setattr(AsyncClient, "submit", fail_first)
    client.seen = asyncio.run(pay())
    assert balance_of(client, 1) - before == 1


def test_a_full_bundler_takes_no_transfer_until_earlier_ones_have_receipts(
    localnet: Localnet, client: epochal.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("epochal.bundler.MAX_HELD", 3, raising=False)
    signer = localnet.signer(client)

    async def pay() -> None:
        async with await AsyncClient.connect(localnet.profile) as own:
            bundler = Bundler[int](own, signer, 0, lambda *_: asyncio.sleep(0))
            for _ in range(2):
                added = [bundler.add(row, Transfer(0, 1, 1)) for row in range(3)]
                with pytest.raises(epochal.EpochalError, match="was not taken"):
                    bundler.add(3, Transfer(0, 1, 1))
                assert [(await each.outcome(120)).refusal for each in added] == [None] * 3

    asyncio.run(pay())
