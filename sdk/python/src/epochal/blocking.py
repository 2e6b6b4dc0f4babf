"""The same client for programs without asyncio."""

import asyncio
import os
import sys
import threading
import weakref
from collections.abc import Coroutine, Iterable, Iterator
from typing import Any, Self, TypeVar

from .answers import AccountLimits, Sequences, VerifiedBalance
from .business_days import BusinessDays
from .client import DEADLINE, AsyncClient
from .codec import require
from .directory import Directory
from .entry import Entry
from .errors import OutcomeUnknown
from .operations import Operation, PaymentId, ProvePayment
from .outbox import Outbox
from .profile import Profile
from .proofs import Receipt
from .records import Account, CurrencyStatus
from .request import Request, Sender
from .resolver import Waiting
from .statement import AccountStatement, FeedPage, Lines, Listing, Mark
from .trust import LightClient

T = TypeVar("T")


class _Connection:
    """An `AsyncClient`, and the thread that runs it in one process."""

    def __init__(self, profile: Profile, deadline: float) -> None:
        self.loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=_serve, args=[self.loop], name="epochal", daemon=True)
        self._thread.start()
        # The thread would otherwise keep the loop of a client that was dropped.
        self._end = weakref.finalize(self, _end_loop, self.loop, os.getpid())
        self._end.atexit = False
        try:
            self.client = self.wait(AsyncClient.connect(profile, deadline))
        except BaseException:
            self.stop()
            raise

    def wait(self, call: Coroutine[Any, Any, T]) -> T:
        if sys.is_finalizing():
            call.close()
            raise OutcomeUnknown("the program is exiting, so the client's thread no longer runs")
        future = asyncio.run_coroutine_threadsafe(call, self.loop)
        try:
            return future.result()
        finally:
            future.cancel()  # In case of Ctrl-C.

    def stop(self) -> None:
        self.wait(self.loop.shutdown_asyncgens())
        self._end()
        self._thread.join()


def _serve(loop: asyncio.AbstractEventLoop) -> None:
    loop.run_forever()
    loop.close()


def _end_loop(loop: asyncio.AbstractEventLoop, process: int) -> None:
    if process == os.getpid():
        loop.call_soon_threadsafe(loop.stop)


_CONNECTING: dict[int, threading.Lock] = {}
"""One for each process, since a forked child lacks the thread that may have held its parent's."""
_INHERITED: list[_Connection] = []
"""A child shares these sockets with its parent, so it must never close them, not even by dropping them."""


class Client:
    """An `AsyncClient` on a thread of its own, with the same methods. Any number of threads may call it.

    In a forked child it connects again on first use, as if the program had been restarted.
    """

    def __init__(self, profile: Profile, deadline: float = DEADLINE) -> None:
        self._profile, self._deadline = profile._anchored(), deadline
        self._connection, self._pid = _Connection(profile, deadline), os.getpid()

    def _connected(self, deadline: float | None = None) -> AsyncClient:
        if self._pid != os.getpid():
            with _CONNECTING.setdefault(os.getpid(), threading.Lock()):
                if self._pid != os.getpid():
                    self._connect_in_child(self._deadline if deadline is None else deadline)
        return self._connection.client

    def _connect_in_child(self, deadline: float) -> None:
        parent = self._connection
        require(not parent.loop.is_closed(), "the client is closed")
        if failure := parent.client._standing.failure:
            # With no trust file, nothing else remembers a conflict.
            raise failure
        own = _Connection(self._profile, deadline)
        own.client.resume(parent.client)
        _INHERITED.append(parent)
        self._connection, self._pid = own, os.getpid()

    @property
    def light_client(self) -> LightClient:
        return self._connected().light_client

    @property
    def seen(self) -> int:
        return self._connected().seen

    @seen.setter
    def seen(self, position: int) -> None:
        self._connected().seen = position

    def submit(self, request: Request, deadline: float = DEADLINE) -> Receipt:
        return self._wait(self._connected(deadline).submit(request, deadline))

    def submit_once(
        self,
        outbox: Outbox,
        idempotency_key: str,
        operation: Operation,
        until: int | None = None,
        deadline: float = DEADLINE,
    ) -> Receipt:
        return self._wait(
            self._connected(deadline).submit_once(outbox, idempotency_key, operation, until, deadline)
        )

    def receipt(self, sender: Sender, sequence: int, deadline: float = DEADLINE) -> Receipt | None:
        return self._wait(self._connected(deadline).receipt(sender, sequence, deadline))

    def balance(self, account: int, deadline: float = DEADLINE) -> VerifiedBalance:
        return self._wait(self._connected(deadline).balance(account, deadline))

    def balances(self, accounts: Iterable[int], deadline: float = DEADLINE) -> list[VerifiedBalance]:
        return self._wait(self._connected(deadline).balances(list(accounts), deadline))

    def directory(self, deadline: float = DEADLINE) -> Directory:
        return self._wait(self._connected(deadline).directory(deadline))

    def member_of(self, client: int, deadline: float = DEADLINE) -> int:
        return self._wait(self._connected(deadline).member_of(client, deadline))

    def limits(self, account: int, deadline: float = DEADLINE) -> AccountLimits:
        return self._wait(self._connected(deadline).limits(account, deadline))

    def queued(self, account: int, deadline: float = DEADLINE) -> Listing[int, Waiting]:
        return self._wait(self._connected(deadline).queued(account, deadline))

    def request_of(self, payment: PaymentId, deadline: float = DEADLINE) -> Request | None:
        return self._wait(self._connected(deadline).request_of(payment, deadline))

    def log(self, start: int, limit: int = 0, deadline: float = DEADLINE) -> list[Entry]:
        return self._wait(self._connected(deadline).log(start, limit, deadline))

    def payment_proof(self, payment: PaymentId, deadline: float = DEADLINE) -> ProvePayment:
        return self._wait(self._connected(deadline).payment_proof(payment, deadline))

    def follow(self, start: int) -> Iterator[list[Entry]]:
        while True:
            entries = self._wait(self._connected()._next_page(start))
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
        return self._wait(self._connected(deadline).statement(account, start, limit, reference, deadline))

    def proved_statement(
        self, account: int, since: Mark | None = None, deadline: float = DEADLINE
    ) -> AccountStatement:
        return self._wait(self._connected(deadline).proved_statement(account, since, deadline))

    def business_days(self, deadline: float = DEADLINE) -> BusinessDays:
        return self._wait(self._connected(deadline).business_days(deadline))

    def currencies(self, deadline: float = DEADLINE) -> Listing[str, CurrencyStatus]:
        return self._wait(self._connected(deadline).currencies(deadline))

    def accounts(self, owner: int, start: int = 0, deadline: float = DEADLINE) -> Listing[int, Account]:
        return self._wait(self._connected(deadline).accounts(owner, start, deadline))

    def feed(self, owner: int, start: int = 1, deadline: float = DEADLINE) -> FeedPage:
        return self._wait(self._connected(deadline).feed(owner, start, deadline))

    def sequences(self, sender: Sender, deadline: float = DEADLINE) -> Sequences:
        return self._wait(self._connected(deadline).sequences(sender, deadline))

    def status(self, deadline: float = DEADLINE) -> dict[str, Any]:
        return self._wait(self._connected(deadline).status(deadline))

    def close(self) -> None:
        """Call it once no other call is in progress."""
        # While the program exits, its threads no longer run. The client then ends with the process.
        if not sys.is_finalizing() and self._pid == os.getpid() and not self._connection.loop.is_closed():
            self._wait(self._connection.client.close())
            self._connection.stop()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _wait(self, call: Coroutine[Any, Any, T]) -> T:
        return self._connection.wait(call)
