"""One signature for concurrent transfers, each of which keeps its own outcome.

A transfer is paid twice if it is signed into two bundles and both are sent. So the bundler signs each once,
sends a bundle only once your store has it, and stops at the store's first failure.
"""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Generic, TypeVar

from .client import DEADLINE, AsyncClient
from .codec import encode
from .entry import PartlyRefused, Refusal
from .errors import CalledOff, EpochalError, Malformed, OutcomeUnknown, SequenceTaken
from .operations import Transfer, Transfers
from .proofs import Receipt
from .request import Request, Signer

T = TypeVar("T")

MAX_BUNDLED = 64
"""The most transfers in a bundle. Each payee must download them all."""
MAX_HELD = 1 << 18
"""The most transfers without a receipt that a bundler holds."""
_FIRST_PAUSE, _LONGEST_PAUSE = 1, 8


class BundlerFull(EpochalError):
    """The transfer was not taken. Add it again once some of the earlier ones have their outcomes."""


class BundlerStopped(EpochalError):
    """The store failed, and may yet have kept the bundle. Restart from what it holds, as after a crash."""


def refusal_of(receipt: Receipt, index: int) -> Refusal | None:
    """Why the request's transfer at this index was not made, or None if it was.

    Raises `Malformed` if the receipt has no such transfer, as when a void took the bundle's sequence.
    """
    request, outcome = receipt.entry.request, receipt.entry.outcome
    operation = request and request.operation
    if not (isinstance(operation, Transfers) and 0 <= index < len(operation.transfers)):
        raise Malformed(f"the receipt is of a request that has no transfer {index}")
    if isinstance(outcome, PartlyRefused):
        return next((each.refusal for each in outcome.refusals if each.index == index), None)
    return None if outcome else receipt.entry.transfers()[index][1]


@dataclass(frozen=True)
class BundledReceipt:
    """What came of one transfer of a bundle. It is certified, and final."""

    refusal: Refusal | None
    """Why the ledger refused this transfer. It was made only if this `is None`."""
    index: int
    bundle: Receipt
    """Its outcome covers the other transfers too, so do not judge this one by it."""


class _Stored:
    """A bundle that has been stored. Its transfers share one submission at a time."""

    def __init__(self, client: AsyncClient, request: Request) -> None:
        self._client, self._request, self._turn = client, request, asyncio.Lock()
        self._saved: tuple[Receipt, bytes] | None = None

    async def receipt(self, deadline: float) -> Receipt:
        async with self._turn:
            if self._saved is None or not self._client._still_trusts(self._saved[1]):
                epoch = self._client._latest_epoch()
                self._saved = await self._client.submit(self._request, deadline), epoch
            return self._saved[0]

    async def send(self) -> None:
        """Its sequence must get an entry even if every caller has gone. Those that ask are told any error."""
        pause = _FIRST_PAUSE
        while self._saved is None and not self._client._connection.has_ended:
            try:
                await self.receipt(DEADLINE)
            except (SequenceTaken, CalledOff):
                return
            except EpochalError:
                await asyncio.sleep(pause)
                pause = min(2 * pause, _LONGEST_PAUSE)


class Bundled:
    """A transfer that a `Bundler` has taken. Dropping this does not call it off."""

    def __init__(self) -> None:
        self._is_placed = asyncio.Event()
        self._place: tuple[_Stored, int] | BaseException

    def _set(self, place: tuple[_Stored, int] | BaseException) -> None:
        self._place = place
        self._is_placed.set()

    async def outcome(self, deadline: float = DEADLINE) -> BundledReceipt:
        """Waits for this transfer's verified outcome, and fails as `submit` does.

        Unless the error is final, call this again, and do not add the transfer again.
        """
        try:
            return await asyncio.wait_for(self._outcome(deadline), deadline)
        except TimeoutError:
            raise OutcomeUnknown("its bundle has no receipt yet; ask for the outcome again") from None

    async def _outcome(self, deadline: float) -> BundledReceipt:
        await self._is_placed.wait()
        if isinstance(self._place, BaseException):
            advice = "start a new one from your store, as after a crash"
            raise BundlerStopped(f"the bundler has stopped ({self._place!r}); {advice}") from self._place
        stored, index = self._place
        receipt = await stored.receipt(deadline)
        return BundledReceipt(refusal_of(receipt, index), index, receipt)


@dataclass(frozen=True)
class _Added(Generic[T]):
    name: T
    transfer: Transfer
    until: int | None
    bundled: Bundled


class Bundler(Generic[T]):
    """Signs one sender's concurrent transfers together. `docs/pay/rust.md` covers recovery from a crash.

    A transfer leaves at once if no bundle has for `interval` seconds, and otherwise when that time is up or
    its bundle is full. `store` gets the request, and your names for its transfers in the order of their
    indices. It must keep both in one durable transaction, and raise on a sequence or a name that it has.

    There are no idempotency keys, and each payee's receipt and feed show the whole bundle.
    """

    def __init__(
        self,
        client: AsyncClient,
        signer: Signer,
        interval: float,
        store: Callable[[Request, list[T]], Awaitable[None]],
    ) -> None:
        self._client, self._signer, self._interval, self._store = client, signer, interval, store
        self._waiting: list[_Added[T]] = []
        self._is_full, self._due = asyncio.Event(), 0.0
        self._held = 0
        self._failure: BaseException | None = None
        self._tasks: set[asyncio.Task[None]] = set()

    def add(self, name: T, transfer: Transfer, until: int | None = None) -> Bundled:
        """Takes a transfer, or raises `BundlerFull`. Only those with an equal `until` share a bundle."""
        # A value that has no encoding must fail its own caller, and not the whole bundle.
        encode(Transfers.of([transfer]))
        if until is not None and not (isinstance(until, int) and 0 <= until < 1 << 64):
            raise Malformed("a deadline is a whole number of microseconds since 1970")
        bundled = Bundled()
        if self._failure is not None:
            bundled._set(self._failure)
            return bundled
        if self._held >= MAX_HELD:
            raise BundlerFull(f"{MAX_HELD} transfers have no receipt yet, so this one was not taken")
        self._held += 1
        if not self._waiting:
            self._keep(asyncio.create_task(self._seal_all()))
        self._waiting.append(_Added(name, transfer, until, bundled))
        if len(self._waiting) >= MAX_BUNDLED:
            self._is_full.set()
        return bundled

    def _keep(self, task: asyncio.Task[None]) -> None:
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _send(self, stored: _Stored, transfers: int) -> None:
        try:
            await stored.send()
        finally:
            self._held -= transfers

    async def _seal_all(self) -> None:
        """Runs for as long as transfers wait. Each leaves the list only once it is stored."""
        try:
            while self._waiting:
                if len(self._waiting) < MAX_BUNDLED and (left := self._due - time.monotonic()) > 0:
                    self._is_full.clear()
                    with contextlib.suppress(TimeoutError):
                        await asyncio.wait_for(self._is_full.wait(), left)
                self._due = time.monotonic() + self._interval
                count = min(len(self._waiting), MAX_BUNDLED)
                while count:
                    count -= await self._seal_first_of(count)
        except BaseException as error:
            self._failure = error
            for added in self._waiting:
                added.bundled._set(error)
            if not isinstance(error, Exception):
                raise

    async def _seal_first_of(self, count: int) -> int:
        """Bundles those among the first so many whose deadline is the first one's, and returns how many."""
        until = self._waiting[0].until
        alike = [added for added in self._waiting[:count] if added.until == until]
        request = self._signer.sign(Transfers.of(added.transfer for added in alike), until)
        await self._store(request, [added.name for added in alike])
        self._waiting[:count] = [added for added in self._waiting[:count] if added.until != until]
        stored = _Stored(self._client, request)
        self._keep(asyncio.create_task(self._send(stored, len(alike))))
        for index, added in enumerate(alike):
            added.bundled._set((stored, index))
        return len(alike)
