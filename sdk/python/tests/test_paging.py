"""An endpoint that is not preferred must not use its trials to hold a reader up."""

import asyncio
import ssl

from epochal.endpoint import Endpoint
from epochal.paging import Page, Readers


class Log:
    """Its first endpoint is preferred. Each takes so many seconds to give a page of `items`."""

    def __init__(self, *delays: float) -> None:
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self.endpoints = [Endpoint(f"http://127.0.0.1:{n + 1}", None, tls) for n in range(len(delays))]
        self.delays, self.readers = list(delays), Readers(self.endpoints)

    async def read(self, start: int, items: int, is_scant: bool = False) -> int:
        async def attempt(endpoint: Endpoint) -> Page[int]:
            await asyncio.sleep(self.delays[self.endpoints.index(endpoint)])
            return Page(start + items, endpoint, items, start + items, is_scant, is_scant)

        return await self.readers.read("log", start, attempt, lambda _: attempt(self.endpoints[0]), 60)


def test_one_silent_endpoint_does_not_hold_a_scant_first_page_up() -> None:
    async def run() -> None:
        log = Log(0, 600, 0)
        for _ in range(20):
            await asyncio.wait_for(log.read(1, 3, is_scant=True), 14)
        assert len(asyncio.all_tasks()) == 1

    asyncio.run(run())


def test_a_page_that_the_reader_has_long_had_earns_no_time_to_stall_it() -> None:
    """The reader's rate is low because the log has been quiet, so a late page of a burst seems quick."""

    async def run() -> None:
        log, start = Log(0.3, 4), 1
        for items in [1, 1, 1, 1, 200]:
            start = await log.read(start, items)
        await asyncio.sleep(5)
        log.delays[1] = 600
        await asyncio.wait_for(log.read(start, 1), 8)

    asyncio.run(run())


def test_a_burst_that_comes_while_the_program_is_not_reading_earns_no_time_to_stall_it() -> None:
    async def run() -> None:
        log, start = Log(0.3, 4), 1

        async def attempt(endpoint: Endpoint) -> Page[int]:
            is_preferred = endpoint is log.endpoints[0]
            await asyncio.sleep(0.3 if is_preferred else 4)
            items = 1 if is_preferred else 200
            return Page(start + items, endpoint, items, start + items, not is_preferred, False)

        for _ in range(5):
            start = await log.readers.read("log", start, attempt, lambda _: attempt(log.endpoints[0]), 60)
        await asyncio.sleep(5)
        log.delays[1] = 600
        await asyncio.wait_for(log.read(start, 1), 8)

    asyncio.run(run())


def test_half_a_page_in_each_trial_does_not_keep_a_slow_endpoint_from_leading() -> None:
    """A trial goes with every fourth page. The liar's proofs are old ones, that show no more of the log."""

    async def read(log: Log, start: int, nth: int) -> int:
        async def attempt(endpoint: Endpoint) -> Page[int]:
            if endpoint is log.endpoints[1]:
                await asyncio.sleep(1.5)
                return Page(200, endpoint, 200, start + 200, True, False, head=2000)
            await asyncio.sleep(0.7)
            items = 1 if nth % 4 else 100
            return Page(items, endpoint, items, start + items, False, False, head=start + items - 1)

        return await log.readers.read("log", start, attempt, lambda _: attempt(log.endpoints[0]), 60)

    async def run() -> None:
        log, start = Log(0, 0), 1
        for nth in range(40):
            if (items := await read(log, start, nth)) == 200:
                return
            start += items
        raise AssertionError("the honest endpoint never led")

    asyncio.run(run())
