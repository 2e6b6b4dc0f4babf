"""Finding in the log the keys that the ledger does not keep.

Those are earlier releases' keys, and those from before protocol version 3. A folder may lack them because it
is new, behind, or another host's. Once the ledger keeps keys, the search has a fixed end.
"""

import asyncio
from dataclasses import dataclass
from typing import TYPE_CHECKING

from .errors import Declined, OutcomeUnknown
from .limits import SEQUENCE_WINDOW
from .operations import Operation
from .outbox import Outbox
from .request import Request
from .slots import Sequences, TagsKept
from .used import Place, is_answer, is_peculiar, tag_of_key, tag_of_payment

if TYPE_CHECKING:
    from .client import AsyncClient

_RECEIPTS_AT_ONCE = 64
_BATCHED_AT_ONCE = 1024


@dataclass(frozen=True)
class KeySearch:
    client: "AsyncClient"
    catching_up: asyncio.Lock
    """Held while receipts are read, so that concurrent calls fetch each only once."""
    outbox: Outbox
    deadline: float

    async def catch_up(self, used: Sequences, kept: TagsKept) -> range:
        """Reads each receipt that may show a key which neither the folder nor the ledger has.

        Returns the sequences from before the folder began whose requests it may lack.
        """
        outbox, end = self.outbox, max(used.floor, used.next)
        began = await asyncio.to_thread(outbox.began, end, self.deadline)
        since, ended = outbox.since(), outbox.ended()
        if ended is None and kept is not TagsKept.NOT_YET:
            await asyncio.to_thread(self._end_search, end, kept)
        if ended is not None:
            end = min(end, ended)
        try:
            async with asyncio.timeout(self.deadline):
                await self._read_receipts(since, end, used.floor)
        except (TimeoutError, OutcomeUnknown, Declined) as error:
            unread = outbox.used.unknown(range(since, min(end, used.floor)), 1)
            is_gone = isinstance(error, OutcomeUnknown) and error.last_code == "HISTORY_MISSING"
            if not (unread and is_gone and (kept is TagsKept.ALWAYS or unread[0] < outbox.known())):
                raise outbox.behind(str(error) or "time ran out", unread) from error
            # Only a release that is older than the network could have left a key there, or another folder.
            await asyncio.to_thread(outbox.bound_search, "since", unread[0] + 1, self.deadline)
        return range(max(outbox.since(), outbox.known()), began)

    def _end_search(self, end: int, kept: TagsKept) -> None:
        """What was signed before a move may yet settle anywhere in the window."""
        if kept is TagsKept.SINCE_UPGRADE:
            end += SEQUENCE_WINDOW
        self.outbox.bound_search("ended", end, self.deadline)

    async def with_nonce(self, key: str) -> Request | None:
        """The first request that has the key's nonce."""
        tag = tag_of_key(key)
        found = self.outbox.used.find(Place.NONCE, tag)
        logged = await self._logged(found[0], is_used=True) if found else None
        # The tag may have come from a history that a renewal of trust has given up.
        return logged if logged and Place.NONCE.tag_of(logged) == tag else None

    async def like_payment(self, key: str, operation: Operation, past: range) -> Request | None:
        """The last request for this payment that shows no key, unless the folder has it under some key.

        Programs may repeat a payment that is not peculiar, so that counts only within `past`.
        Of answers, it is the first that the folder lacks, so that a `since` just above it hides no other.
        """
        tag = tag_of_payment(operation)
        if is_peculiar(key, operation):
            past = range(self.outbox.since(), 2**64)
        found = [each for each in self.outbox.used.find(Place.PAYMENT, tag) if each in past] if tag else []
        for sequence in found if is_answer(operation) else found[-1:]:
            logged = await self._logged(sequence, is_used=True)
            if logged is None or (is_answer(operation) and self.outbox.has_keys_nonce(logged)):
                continue
            if not await asyncio.to_thread(self.outbox.holds, logged):
                return logged
        return None

    async def _read_receipts(self, since: int, end: int, floor: int) -> None:
        async with self.catching_up:
            await self._read_backlog(since, min(end, floor))
            while batch := self.outbox.used.unknown(range(since, end), _RECEIPTS_AT_ONCE):
                reads = [self._has_entry(each, floor) for each in batch]
                found = await asyncio.gather(*reads, return_exceptions=True)
                for failure in (each for each in found if isinstance(each, BaseException)):
                    raise failure
                end = batch[-1] if any(found) else await self._start_of_gap(max(floor, since), batch[-1])

    async def _start_of_gap(self, start: int, end: int) -> int:
        """Where the unused sequences below `end` begin. It bisects, since no proof says where a gap ends."""
        first = start
        while start < end:
            if await self._is_any_used(first, end - 1):
                start = first + 1
            else:
                end = first
            first = (start + end) // 2
        return end

    async def _is_any_used(self, first: int, last: int) -> bool:
        try:
            return bool(
                await self.client._receipt_through(self.outbox.sender, first, last, self.deadline / 2)
            )
        except Declined as declined:
            # Nodes up to 02233261 take no range. They are gone once the ledger keeps keys.
            if declined.code == "MALFORMED" and self.outbox.ended() is None:
                return False
            if declined.code == "FORBIDDEN":
                return True
            raise

    async def _read_backlog(self, since: int, end: int) -> None:
        """Reads most of the used sequences in batches, since single calls are slower than a busy signer."""

        async def note(sequence: int) -> None:
            receipt = await self.client._receipt_of_used(self.outbox.sender, sequence, self.deadline / 4)
            self.outbox.used.note(receipt.entry)

        while len(batch := self.outbox.used.unknown(range(since, end), _BATCHED_AT_ONCE)) > _RECEIPTS_AT_ONCE:
            # Whatever fails here is asked for again by itself.
            ends = await asyncio.gather(*map(note, reversed(batch)), return_exceptions=True)
            if any(isinstance(each, OutcomeUnknown) for each in ends):
                return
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
        # Each read ends before the search does, so that it can say why it failed.
        if receipt := await self.client.receipt(self.outbox.sender, sequence, self.deadline / 2):
            self.outbox.used.note(receipt.entry)
            return receipt.entry.request
        if is_used:
            raise OutcomeUnknown(f"no node gave the receipt of sequence {sequence}")
        return None
