"""The same client for programs without asyncio."""

import asyncio
import contextlib
import threading
from collections.abc import Coroutine, Iterator
from typing import Any, Self, TypeVar

from .client import AsyncClient, VerifiedBalance
from .entry import Entry
from .errors import OutcomeUnknown
from .limits import DEADLINE
from .operations import Operation
from .outbox import Outbox
from .profile import Profile
from .proofs import Receipt
from .records import Account, CurrencyStatus
from .request import Request, Sender
from .slots import Sequences
from .statement import AccountStatement, FeedPage, Lines, Listing, Mark

T = TypeVar("T")


class Client:
    """An `AsyncClient` on a thread of its own, with the same methods. Any number of threads may call it."""

    def __init__(self, profile: Profile, deadline: float = DEADLINE) -> None:
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, name="epochal", daemon=True)
        self._thread.start()
        try:
            self._client = self._wait(AsyncClient.connect(profile, deadline))
        except BaseException:
            self._stop()
            raise
        self.light_client = self._client.light_client

    @property
    def seen(self) -> int:
        return self._client.seen

    @seen.setter
    def seen(self, position: int) -> None:
        async def advance() -> None:
            self._client.seen = position

        self._wait(advance())

    def submit(self, request: Request, deadline: float = DEADLINE) -> Receipt:
        return self._wait(self._client.submit(request, deadline))

    def submit_once(
        self,
        outbox: Outbox,
        idempotency_key: str,
        operation: Operation,
        until: int | None = None,
        deadline: float = DEADLINE,
    ) -> Receipt:
        return self._wait(self._client.submit_once(outbox, idempotency_key, operation, until, deadline))

    def receipt(self, sender: Sender, sequence: int, deadline: float = DEADLINE) -> Receipt | None:
        return self._wait(self._client.receipt(sender, sequence, deadline))

    def balance(self, account: int, deadline: float = DEADLINE) -> VerifiedBalance:
        return self._wait(self._client.balance(account, deadline))

    def log(self, start: int, limit: int = 0, deadline: float = DEADLINE) -> list[Entry]:
        return self._wait(self._client.log(start, limit, deadline))

    def follow(self, start: int) -> Iterator[list[Entry]]:
        while True:
            entries = []
            with contextlib.suppress(OutcomeUnknown):
                entries = self.log(start)
            if entries:
                start = entries[-1].position + 1
                yield entries

    def statement(
        self,
        account: int,
        start: int = 1,
        limit: int = 0,
        reference: bytes | None = None,
        deadline: float = DEADLINE,
    ) -> Lines:
        return self._wait(self._client.statement(account, start, limit, reference, deadline))

    def proved_statement(
        self, account: int, since: Mark | None = None, deadline: float = DEADLINE
    ) -> AccountStatement:
        return self._wait(self._client.proved_statement(account, since, deadline))

    def currencies(self, deadline: float = DEADLINE) -> Listing[str, CurrencyStatus]:
        return self._wait(self._client.currencies(deadline))

    def accounts(self, owner: int, start: int = 0, deadline: float = DEADLINE) -> Listing[int, Account]:
        return self._wait(self._client.accounts(owner, start, deadline))

    def feed(self, owner: int, start: int = 1, deadline: float = DEADLINE) -> FeedPage:
        return self._wait(self._client.feed(owner, start, deadline))

    def sequences(self, sender: Sender, deadline: float = DEADLINE) -> Sequences:
        return self._wait(self._client.sequences(sender, deadline))

    def status(self, deadline: float = DEADLINE) -> dict[str, Any]:
        return self._wait(self._client.status(deadline))

    def close(self) -> None:
        """Call it once no other call is in progress."""
        if not self._loop.is_closed():
            self._wait(self._client.close())
            self._stop()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _wait(self, call: Coroutine[Any, Any, T]) -> T:
        future = asyncio.run_coroutine_threadsafe(call, self._loop)
        try:
            return future.result()
        finally:
            future.cancel()  # In case of Ctrl-C.

    def _stop(self) -> None:
        self._wait(self._loop.shutdown_asyncgens())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()
