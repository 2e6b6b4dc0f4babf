"""A backlog of submissions, against validators that are no more than a delay."""

import asyncio
import ssl
from collections import Counter
from collections.abc import Awaitable, Callable, Mapping

from epochal import limits
from epochal.batcher import Batcher
from epochal.endpoint import Endpoint, Problem
from epochal.flow import Flow
from epochal.retry_loop import RetryLoop

Delay = Callable[[int], Awaitable[object]]


def submit_all(calls: int, delay: Delay) -> list[tuple[int, int]]:
    """Returns each attempt as its validator and its call. `delay` is given the validator."""
    sent: list[tuple[int, int]] = []

    async def run() -> None:
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        endpoints = [Endpoint(f"http://127.0.0.1:{port}", None, tls) for port in range(1, 7)]
        connections = [asyncio.Semaphore(limits.MAX_CONNECTIONS) for _ in endpoints]
        flow = Flow(len(endpoints))

        async def submit(call: int) -> None:
            async def attempt(endpoint: Endpoint) -> None:
                validator = endpoints.index(endpoint)
                sent.append((validator, call))
                async with connections[validator]:
                    await delay(validator)

            await RetryLoop(endpoints, 0, attempt, flow).run(60)

        await asyncio.gather(*map(submit, range(calls)))

    asyncio.run(run())
    return sent


def test_a_backlog_leaves_in_order_for_four_validators_and_nothing_is_sent_twice() -> None:
    sent = submit_all(1280, lambda _: asyncio.sleep(0.2))
    assert [call for _, call in sent] == list(range(1280))
    assert {validator for validator, _ in sent} == {0, 1, 2, 3}


def test_a_stall_sets_off_probes_and_no_storm() -> None:
    end: list[float] = []

    async def stall(_: int) -> None:
        now = asyncio.get_running_loop().time()
        end.append(now + 2.5)
        await asyncio.sleep(end[0] - now)

    assert 0 < len(submit_all(1000, stall)) - 1000 <= 2.5 / limits.PROBE_GAP


def test_a_backlog_leaves_a_censor_and_only_what_was_in_flight_moves() -> None:
    sent = submit_all(1000, lambda validator: asyncio.sleep(0.05 if validator else 100))
    assert Counter(validator for validator, _ in sent)[0] == limits.MAX_CONNECTIONS


class Stalled:
    """A validator that answers nothing until an outage is over. It keeps the size of each exchange."""

    def __init__(self) -> None:
        self._endpoints = [Endpoint("http://127.0.0.1:1", None, ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))]
        self.flow, self.is_over, self.sizes = Flow(1), asyncio.Event(), list[int]()

    async def ask_one(self, endpoint: Endpoint, question: int, /) -> int:
        await self.ask_all(endpoint, {0: question}, lambda *_: None)
        return question

    async def ask_all(
        self, endpoint: Endpoint, questions: Mapping[int, int], tell: Callable[[int, int | Problem], None], /
    ) -> None:
        await self.is_over.wait()
        self.sizes.append(len(questions))
        for tag, question in questions.items():
            tell(tag, question)

    def retry_loop(self, attempt: Callable[[Endpoint], Awaitable[None]], /) -> RetryLoop[None]:
        return RetryLoop(self._endpoints, 0, attempt, self.flow)


def test_calls_that_waited_for_a_place_in_an_outage_leave_in_batches() -> None:
    async def run() -> list[int]:
        stalled, calls = Stalled(), []
        batcher = Batcher[int, int](lambda: stalled, 10_000, stalled.flow.width)
        for call in range(2 * limits.MAX_CONNECTIONS):
            calls.append(asyncio.create_task(batcher.ask(call, 1, 600)))
            await asyncio.sleep(2 * limits.MAX_GATHER)
        stalled.is_over.set()
        await asyncio.gather(*calls)
        return stalled.sizes

    assert len(asyncio.run(run())) <= limits.MAX_CONNECTIONS + 2


def test_a_call_that_waits_leaves_when_a_batch_whose_callers_gave_up_has_ended() -> None:
    async def run() -> int:
        stalled = Stalled()
        batcher = Batcher[int, int](lambda: stalled, 10_000, 1)
        first = asyncio.create_task(batcher.ask(0, 1, 600))
        await asyncio.sleep(2 * limits.MAX_GATHER)
        second = asyncio.create_task(batcher.ask(1, 1, 60))
        first.cancel()
        await asyncio.sleep(2 * limits.MAX_GATHER)
        stalled.is_over.set()
        return await second

    assert asyncio.run(run()) == 1
