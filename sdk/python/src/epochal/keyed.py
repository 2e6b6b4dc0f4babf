"""One call under an idempotency key.

Each request carries a tag of its key into the log. Before a request that has no entry is sent, all that the
sender has had executed is read, so a folder that has forgotten a key does not pay it again.
"""

import asyncio
import contextlib
from dataclasses import dataclass
from typing import TYPE_CHECKING

from .errors import CalledOff, Declined, OutcomeUnknown, SequenceTaken
from .limits import MAX_RACES
from .operations import Operation
from .outbox import Outbox
from .proofs import Receipt
from .request import Request
from .slots import Sequences
from .used import Place, tag_of_key

if TYPE_CHECKING:
    from .client import AsyncClient

_RECEIPTS_AT_ONCE = 64
_BATCHED_AT_ONCE = 1024


@dataclass(frozen=True)
class KeyedCall:
    client: "AsyncClient"
    catching_up: asyncio.Lock
    """Held while receipts are read, so that concurrent calls fetch each only once."""
    outbox: Outbox
    key: str
    operation: Operation
    deadline: float

    async def submit(self, until: int | None) -> Receipt:
        lost = None
        for _ in range(MAX_RACES + 1):
            request = await self._request(until, lost)
            try:
                receipt = await self._send(request)
            except (CalledOff, SequenceTaken) as error:
                self.outbox.used.note(error.receipt.entry)
                if isinstance(error, CalledOff) and not await self._is_logged():
                    raise
                lost = request
            else:
                self.outbox.used.note(receipt.entry)
                return receipt
        # That is final for these bytes, but another caller may sign again under the same key.
        raise OutcomeUnknown("it lost every race for a sequence; call again with the same key")

    async def _send(self, request: Request) -> Receipt:
        try:
            return await self.client.submit(request, self.deadline)
        except Declined as declined:
            if declined.code != "WRONG_KEY":
                raise
            if (twin := await asyncio.to_thread(self.outbox.twin, self.key, request)) is None:
                raise
        # If the twin takes the sequence, it is then found by its tag.
        with contextlib.suppress(SequenceTaken):
            await self.client.submit(twin, self.deadline)
        return await self.client.submit(request, self.deadline)

    async def _request(self, until: int | None, lost: Request | None) -> Request:
        """The request that the folder or the log has under the key, or else a new one."""
        outbox = self.outbox
        stored = await asyncio.to_thread(outbox.stored, self.key, self.operation, self.deadline)
        live = None if stored == lost else stored
        await asyncio.to_thread(outbox.used.load)
        # Under a sequence that is used, a request can only fetch a receipt.
        if live and outbox.used.knows(live.sequence):
            return live
        used = await self.client.sequences(outbox.sender, self.deadline)
        if live and live.sequence < used.floor:
            return live
        if logged := await self._find_in_log(used, *Place):
            await asyncio.to_thread(outbox.adopt, self.key, self.operation, logged, lost, self.deadline)
        window = used.floor, used.next
        return await asyncio.to_thread(
            outbox.sign, self.key, self.operation, until, window, lost, self.deadline
        )

    async def _is_logged(self) -> bool:
        """Whether some request under the key has an entry. A void of another then calls nothing off."""
        used = await self.client.sequences(self.outbox.sender, self.deadline)
        return await self._find_in_log(used, Place.NONCE) is not None

    async def _find_in_log(self, used: Sequences, *places: Place) -> Request | None:
        """The first request with the key's tag. A reference counts only from before the folder began."""
        began = await asyncio.to_thread(self.outbox.began, max(used.floor, used.next), self.deadline)
        tag = tag_of_key(self.key)
        try:
            async with asyncio.timeout(self.deadline):
                await self._catch_up(used)
                for place in places:
                    sequence = self.outbox.used.find(place, tag)
                    if sequence is None or (place is Place.REFERENCE and sequence >= began):
                        continue
                    logged = await self._logged(sequence, is_used=True)
                    # The tag may have come from a history that a renewal of trust has given up.
                    if logged and place.tag_of(logged) == tag:
                        return logged
        except (TimeoutError, OutcomeUnknown, Declined) as error:
            raise self.outbox.behind(str(error) or "time ran out", used.floor) from error
        return None

    async def _catch_up(self, used: Sequences) -> None:
        since, end = self.outbox.since(), max(used.floor, used.next)
        async with self.catching_up:
            await self._read_backlog(since, used.floor)
            while batch := self.outbox.used.unknown(range(since, end), _RECEIPTS_AT_ONCE):
                reads = [asyncio.create_task(self._has_entry(each, used.floor)) for each in batch]
                try:
                    # A gap may be half a million sequences wide, and no proof says where it ends.
                    end = batch[-1] if any(await asyncio.gather(*reads)) else used.floor
                finally:
                    for read in reads:
                        read.cancel()

    async def _read_backlog(self, since: int, end: int) -> None:
        """Reads most of the used sequences in batches, since single calls are slower than a busy signer."""

        async def note(sequence: int) -> None:
            receipt = await self.client._receipt_of_used(self.outbox.sender, sequence, self.deadline)
            self.outbox.used.note(receipt.entry)

        while len(batch := self.outbox.used.unknown(range(since, end), _BATCHED_AT_ONCE)) > _RECEIPTS_AT_ONCE:
            # Whatever fails here is asked for again by itself.
            await asyncio.gather(*map(note, reversed(batch)), return_exceptions=True)
            end = batch[-1]

    async def _has_entry(self, sequence: int, floor: int) -> bool:
        try:
            return await self._logged(sequence, is_used=sequence < floor) is not None
        except Declined as declined:
            if declined.code != "FORBIDDEN":
                raise
        # Whoever may read a sender's sequences is refused only its proofs and sets, which pay nothing anew.
        if sequence < floor:
            self.outbox.used.pass_over(sequence)
        return sequence < floor

    async def _logged(self, sequence: int, *, is_used: bool) -> Request | None:
        if receipt := await self.client.receipt(self.outbox.sender, sequence, self.deadline):
            self.outbox.used.note(receipt.entry)
            return receipt.entry.request
        if is_used:
            raise OutcomeUnknown(f"no node gave the receipt of sequence {sequence}")
        return None
