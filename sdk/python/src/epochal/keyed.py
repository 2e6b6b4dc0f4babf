"""One call under an idempotency key.

Each request carries a tag of its key. The ledger executes only the first with each tag, and answers any other
as `Repeated`. So a void with the tag calls a key off for good. A late one uses no key up, and is how an
outbox asks what a key has.
"""

import asyncio
import contextlib
import secrets
from dataclasses import dataclass
from typing import TYPE_CHECKING

from .entry import INHERITED, Repeated
from .errors import CalledOff, Declined, KeyReused, OutcomeUnknown, SequenceTaken
from .key_search import KeySearch
from .limits import MAX_RACES
from .operations import Operation, Void
from .outbox import Outbox, in_doubt
from .proofs import Receipt
from .request import Request
from .used import Place, reference_of, tag_of_key

if TYPE_CHECKING:
    from .client import AsyncClient

_LOST_EVERY_RACE = "it lost every race for a sequence; call again with the same key"
"""That is final for the bytes that were signed, but another caller may sign again under the same key."""


@dataclass(frozen=True)
class KeyedCall:
    client: "AsyncClient"
    search: KeySearch
    outbox: Outbox
    key: str
    operation: Operation
    deadline: float

    async def submit(self, until: int | None) -> Receipt:
        lost = None
        for _ in range(MAX_RACES + 1):
            request = lost = await self._request(until, lost)
            if (first := await self._first_after(request)) is None:
                continue
            if (logged := _request_of(first)) == request:
                return first
            if logged.operation == Void() != request.operation:
                raise CalledOff(first)
            await asyncio.to_thread(self.outbox.adopt, self.key, logged, self.deadline)
        raise OutcomeUnknown(_LOST_EVERY_RACE)

    async def _first_after(self, request: Request) -> Receipt | None:
        """Sends the request. Returns the receipt of the key's first request, or None if it lost a race."""
        try:
            return await self._first_of(self._note(await self._send(request)))
        except SequenceTaken as taken:
            taker = _request_of(self._note(taken.receipt))
            is_of_key = Place.NONCE.tag_of(taker) == tag_of_key(self.key) and taker.operation != Void()
            return await self._first_of(taken.receipt) if is_of_key else None
        except CalledOff as voided:
            # A void ends one request. The key ends only if no other has used it, and once none can.
            void = _request_of(self._note(voided.receipt))
            window = await self.client._sequences_and_tags(self.outbox.sender, self.deadline)
            await self.search.catch_up(*window)
            if await self.search.with_nonce(self.key):
                return None
            if void.tag is None and self.outbox.ended() is not None:
                return await self._void_key(None)
            return await self._first_of(voided.receipt)

    async def _send(self, request: Request) -> Receipt:
        try:
            return await self.client.submit(request, self.deadline)
        except Declined as declined:
            if declined.code != "WRONG_KEY" or request.key == self.outbox.public_key:
                raise
        twin = await asyncio.to_thread(self.outbox.twin, request, request.tag or tag_of_key(self.key))
        # If the twin takes the sequence, it is then known by its tag.
        with contextlib.suppress(SequenceTaken):
            await self.client.submit(twin, self.deadline)
        return await self.client.submit(request, self.deadline)

    async def _request(self, until: int | None, lost: Request | None) -> Request:
        """The request that the folder or the log has under the key, or else a new one."""
        outbox, stored = self.outbox, await self._stored()
        live = None if stored == lost else stored
        await asyncio.to_thread(outbox.used.load)
        # The ledger guards a request that has a tag. Under a used sequence, any can only fetch a receipt.
        if live and (
            live.tag or outbox.used.knows(live.sequence) or (lost and lost.sequence == live.sequence)
        ):
            return live
        used, kept = await self.client._sequences_and_tags(outbox.sender, self.deadline)
        if live and live.sequence < used.floor:
            return live
        past = await self.search.catch_up(used, kept)
        if stored is None:
            await asyncio.to_thread(outbox.check_other_networks, self.key)
        logged = await self.search.with_nonce(self.key)
        if logged := logged or await self.search.like_payment(self.key, self.operation, past):
            await asyncio.to_thread(outbox.recall, self.key, self.operation, logged, lost, self.deadline)
        window = used.floor, used.next
        request = await asyncio.to_thread(
            outbox.sign, self.key, self.operation, until, window, lost, self.deadline
        )
        if request.tag or outbox.ended() is None or outbox.used.knows(request.sequence):
            return request
        # It was stored with no tag, so it is sent as a twin that has one.
        return await asyncio.to_thread(outbox.twin, request, reference_of(self.key))

    async def _stored(self) -> Request | None:
        try:
            return await asyncio.to_thread(self.outbox.stored, self.key, self.operation, self.deadline)
        except KeyReused as reused:
            if await self._is_first(reused.request):
                raise
        # Another folder may have used the key first, for this very operation. No two questions are alike.
        long_ago = secrets.randbits(48)
        first = _request_of(receipt := await self._void_key(long_ago))
        if first.operation != Void():
            await asyncio.to_thread(self.outbox.adopt, self.key, first, self.deadline)
        elif first.deadline != long_ago:
            raise CalledOff(receipt)
        return await asyncio.to_thread(self.outbox.stored, self.key, self.operation, self.deadline)

    async def _is_first(self, stored: Request) -> bool:
        """Whether a stored request is the key's first, as far as the ledger can tell."""
        if stored.tag is None or self.outbox.ended() is None:
            return True
        own = await self.client.receipt(stored.sender, stored.sequence, self.deadline)
        return own is not None and own.entry.request == stored and not isinstance(own.entry.outcome, Repeated)

    async def _void_key(self, until: int | None) -> Receipt:
        """Sends a void with the key's tag. Returns the receipt of the key's first request, or its own."""
        for _ in range(MAX_RACES + 1):
            used = await self.client.sequences(self.outbox.sender, self.deadline)
            void = await asyncio.to_thread(self.outbox.sign_void, self.key, until, (used.floor, used.next))
            with contextlib.suppress(SequenceTaken):
                return await self._first_of(await self.client.submit(void, self.deadline))
        raise OutcomeUnknown(_LOST_EVERY_RACE)

    async def _first_of(self, receipt: Receipt) -> Receipt:
        if not isinstance(outcome := receipt.entry.outcome, Repeated):
            return receipt
        if (old := outcome.first - INHERITED) >= 0:
            raise in_doubt(
                f"sequence {old} of an earlier network used it before the export; read that receipt"
            )
        why = "no node gave it"
        try:
            if (
                first := await self.client.receipt(self.outbox.sender, outcome.first, self.deadline)
            ) is not None:
                return first
        except OutcomeUnknown as error:
            why = str(error)
        raise in_doubt(f"sequence {outcome.first} has used it, and its receipt cannot be read: {why}")

    def _note(self, receipt: Receipt) -> Receipt:
        if _request_of(receipt).tag is None:
            self.outbox.used.note(receipt.entry)
        return receipt


def _request_of(receipt: Receipt) -> Request:
    assert receipt.entry.request is not None
    return receipt.entry.request
