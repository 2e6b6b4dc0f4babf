"""Calls that run at once travel in batches, to real validators whose responses a liar may change."""

import asyncio
import dataclasses
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from typing import Any

import pytest
from conftest import Localnet, run_localnet
from stand_ins import editing

import epochal
from epochal import AsyncClient, Done, Signer, Transfer

Lie = Callable[[Any], object]
"""It changes a response in place."""


@pytest.fixture(scope="module")
def net(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Localnet]:
    yield from run_localnet(tmp_path_factory, "1h")


class Wire:
    """A proxy for the first validator. It counts the responses to batches, and may lie in them."""

    def __init__(self) -> None:
        self.responses, self.lies = Counter[str](), 0
        self.liars: dict[str, Lie] = {}
        self.endpoints: list[str] = []

    def edit(self, method: str, response: Any) -> None:
        self.responses[method] += 1
        true = response.SerializeToString()
        self.liars.get(method, id)(response)
        self.lies += response.SerializeToString() != true


@pytest.fixture
def wire(net: Localnet) -> Iterator[Wire]:
    wire, (first, *others) = Wire(), net.profile.endpoints
    with editing(first, wire.edit) as proxy:
        wire.endpoints = [proxy, *others]
        yield wire


def play(net: Localnet, scene: Callable[[AsyncClient, Signer], Awaitable[None]], *endpoints: str) -> None:
    async def run() -> None:
        profile = dataclasses.replace(net.profile, endpoints=endpoints or net.profile.endpoints)
        async with await AsyncClient.connect(profile) as client:
            sender = epochal.Sender.client(0)
            used = await client.sequences(sender)
            await scene(client, Signer(client.light_client.network, profile.open_key(), sender, used.next))

    asyncio.run(run())


async def amounts(client: AsyncClient, deadline: float = 60) -> list[int]:
    return [
        each.account.balance if each.account else -1 for each in await client.balances(range(20), deadline)
    ]


async def pay_and_read(client: AsyncClient, signer: Signer, count: int = 45) -> None:
    before = await amounts(client)
    requests = [signer.transfer(Transfer(0, 1 + nth % 9, 1)) for nth in range(count)]
    receipts = await asyncio.gather(*(client.submit(each, 120) for each in requests))
    assert [(each.entry.request, each.entry.outcome) for each in receipts] == [
        (each, Done()) for each in requests
    ]
    for receipt in receipts:
        client.light_client.verify(epochal.decode(epochal.Receipt, epochal.encode(receipt)))
    changes = [after - earlier for after, earlier in zip(await amounts(client), before, strict=True)]
    assert changes == [-count] + 9 * [count // 9] + 10 * [0]


def test_more_calls_than_the_window_share_responses_and_each_receipt_holds_alone(
    net: Localnet, wire: Wire
) -> None:
    play(net, lambda client, signer: pay_and_read(client, signer, 4500), *wire.endpoints)
    assert 0 < wire.responses["SubmitBatches"] < 1000 and wire.responses["BalanceBatches"]


def test_each_call_of_a_batch_gets_its_own_error(net: Localnet) -> None:
    async def scene(client: AsyncClient, signer: Signer) -> None:
        network, stranger = client.light_client.network, epochal.SecretKey(bytes(32))
        unused, key = signer.next_sequence + 5, net.profile.open_key()
        results = await asyncio.gather(
            client.submit(signer.transfer(Transfer(0, 1, 1))),
            client.submit(Signer(network, stranger, signer.sender, 0).void(unused)),
            client.submit(Signer(bytes(32), key, signer.sender, 0).void(unused + 1)),
            client.submit(signer.void(0)),
            client.submit(signer.void(1 << 40), deadline=2),
            client.submit(signer.sign(epochal.Transfers.of(1024 * [Transfer(0, 1, 1)]))),
            return_exceptions=True,
        )
        assert [getattr(each, "code", type(each).__name__) for each in results] == [
            *("Receipt", "WRONG_KEY", "BAD_SIGNATURE", "SequenceTaken", "OutcomeUnknown", "Receipt")
        ]

    play(net, scene)


def test_calls_that_are_cancelled_or_late_leave_room_for_others(net: Localnet) -> None:
    async def scene(client: AsyncClient, signer: Signer) -> None:
        for turns in range(6):
            reads = [asyncio.create_task(client.balance(0, deadline)) for deadline in 600 * (0, 60)]
            for _ in range(turns):
                await asyncio.sleep(0)
            for read in reads[1::2]:
                read.cancel()
            await asyncio.gather(*reads, return_exceptions=True)
        await pay_and_read(client, signer)

    play(net, scene)


def test_a_batch_leaves_a_frozen_validator(net: Localnet) -> None:
    async def scene(client: AsyncClient, signer: Signer) -> None:
        with net.frozen(0):
            voids = [signer.sign(epochal.Void()) for _ in range(300)]
            assert all(each.entry.outcome for each in await asyncio.gather(*map(client.submit, voids)))

    play(net, scene)


def flipped(data: bytes, at: int) -> bytes:
    changed = bytearray(data)
    changed[at] ^= 1
    return bytes(changed)


def in_groups(lie: Lie) -> tuple[str, Lie]:
    return "SubmitBatches", lambda response: list(map(lie, response.groups))


def in_answers(lie: Lie) -> tuple[str, Lie]:
    return "BalanceBatches", lambda response: [lie(each) for each in response.answers if each.proof]


LIES: dict[str, tuple[str, Lie]] = {
    "another time": in_groups(lambda group: group.runs.__setitem__(0, flipped(group.runs[0], 20))),
    "a false certificate": in_groups(lambda it: setattr(it, "commit_proof", flipped(it.commit_proof, 12))),
    "receipts under other tags": in_groups(
        lambda it: it.tags.__setitem__(slice(None), [t ^ 1 for t in it.tags])
    ),
    "receipts left out": in_groups(lambda group: group.ClearField("runs")),
    "another balance": in_answers(lambda answer: setattr(answer, "proof", flipped(answer.proof, 0))),
    "another account's proof": in_answers(lambda answer: setattr(answer, "tag", (19 - answer.tag) % 2**64)),
    "a tag that was not sent": in_answers(lambda answer: setattr(answer, "tag", 99)),
    "no proof of the freeze": in_answers(lambda answer: answer.ClearField("freeze_leaves")),
    "leaves left out": ("BalanceBatches", lambda response: response.ClearField("leaves")),
}


@pytest.mark.parametrize("lie", LIES)
def test_a_lie_in_a_batch_is_caught_and_the_calls_go_elsewhere(net: Localnet, wire: Wire, lie: str) -> None:
    method, wire.liars[method] = LIES[lie]

    async def captive(client: AsyncClient, signer: Signer) -> None:
        with pytest.raises(epochal.OutcomeUnknown):
            if method == "BalanceBatches":
                await amounts(client, 1)
            else:
                await asyncio.gather(*(client.submit(signer.void(used), 1) for used in (0, 1)))

    play(net, pay_and_read, *wire.endpoints)
    play(net, captive, wire.endpoints[0])
    assert wire.lies


def test_an_old_balance_in_a_batch_is_not_believed(net: Localnet, wire: Wire) -> None:
    first: list[Any] = []

    def replay(response: Any) -> None:
        if any(answer.proof for answer in response.answers):
            first.append(type(response).FromString(response.SerializeToString()))
            for answer in response.answers:
                answer.proof = first[0].answers[0].proof
                answer.freeze_leaves[:] = first[0].answers[0].freeze_leaves
            response.leaves[:] = first[0].leaves

    wire.liars["BalanceBatches"] = replay
    play(net, pay_and_read, *wire.endpoints)
    assert wire.lies
