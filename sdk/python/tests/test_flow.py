"""A backlog of submissions, against validators that are no more than a delay."""

import asyncio
import ssl
from collections import Counter
from collections.abc import Awaitable, Callable

from epochal import limits
from epochal.endpoint import Endpoint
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
