"""Times the SDK against a new localnet: `python benchmark.py localnet/epochal.toml [COUNT]`.

It prints each call's rate, and this process's processor time for each item. It checks every answer.
"""

import asyncio
import contextlib
import random
import sys
import time
from collections.abc import Awaitable, Callable, Iterator

import epochal

CALLERS = 2000


@contextlib.contextmanager
def timed(name: str, count: int) -> Iterator[None]:
    began, used = time.perf_counter(), time.process_time()
    yield
    rate, cost = count / (time.perf_counter() - began), (time.process_time() - used) / count
    print(f"{name:<40}{rate:>9,.0f} a second{cost * 1e6:>9,.0f} µs each", flush=True)


async def repeat(name: str, call: Callable[[], Awaitable[None]], count: int, callers: int) -> None:
    turns = iter(range(count))

    async def caller() -> None:
        for _ in turns:
            await call()

    with timed(f"{name}, {callers} at once", count):
        await asyncio.gather(*(caller() for _ in range(callers)))


async def main(profile: epochal.Profile, count: int) -> None:
    async with await epochal.AsyncClient.connect(profile) as client:
        sender = epochal.Sender.client(0)
        used = await client.sequences(sender)
        signer = epochal.Signer(client.light_client.network, profile.open_key(), sender, used.next)
        opened = (await client.submit(signer.sign(epochal.OpenAccount("EUR")))).entry
        assert isinstance(opened.outcome, epochal.Created)
        payee, paid = opened.outcome.number, 0

        async def pay() -> None:
            payer = min(int(random.paretovariate(1)) - 1, 9)
            assert (await client.submit(signer.transfer(epochal.Transfer(payer, payee, 1)))).entry.outcome

        async def read() -> None:
            # A few accounts are far busier than the rest. That one does not exist takes a proof too.
            number = int(random.paretovariate(0.5)) % 1_000_000
            assert ((await client.balance(number)).account is not None) == (number <= payee)

        for calls, callers in ((100, 1), (count // 10, 32), (count, CALLERS)):
            await repeat("transfers", pay, calls, callers)
            await repeat("balances", read, calls, callers)
            paid += calls
            with timed(f"a proved statement of {paid} lines", paid):
                assert len((await client.proved_statement(payee)).lines) == paid
            with timed(f"a feed of {paid} payments", paid):
                start, found = opened.position + 1, 0
                while found < paid:
                    page = await client.feed(0, start)
                    start, found = page.next, found + sum(item.account == payee for item in page.items)
            with timed(f"a log of {paid} entries", paid):
                start = opened.position
                while start < opened.position + paid:
                    start += len(await client.log(start))


if __name__ == "__main__":
    asyncio.run(main(epochal.Profile.read(sys.argv[1]), int(sys.argv[2]) if sys.argv[2:] else 20_000))
