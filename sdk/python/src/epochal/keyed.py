"""One call under an idempotency key.

Each request carries a tag of its key. The ledger executes only the first with each tag, and answers any other
as `Repeated`. So a void with the tag calls a key off for good. A late one uses no key up, and is how an
outbox asks what a key has. `epochal outbox import` enters the keys from before the ledger kept tags, and no
new key is taken until it has.
"""

import asyncio
import contextlib
import functools
import secrets
from dataclasses import dataclass
from typing import TYPE_CHECKING

from .certificates import Checkpoint
from .endpoint import Endpoint
from .entry import INHERITED, Repeated
from .errors import CalledOff, Declined, Invalid, KeyReused, OutcomeUnknown, SequenceTaken
from .limits import MAX_RACES
from .operations import Approve, CancelKeyChange, EarlyClose, Operation, Reject, Void
from .outbox import Outbox, in_doubt, reference_of
from .proofs import Receipt
from .request import Request, Role
from .slots import TAGS_FROM_VERSION, TagsKept

if TYPE_CHECKING:
    from .client import AsyncClient

_LOST_EVERY_RACE = "it lost every race for a sequence; call again with the same key"
"""That is final for the bytes that were signed, but another caller may sign again under the same key."""
_ALL_IMPORTED = "\0imported"
"""The key whose use says that the ledger has all others."""
_IMPORTS = range(2**62, 2**63)
"""An import rejects the hold with an old sequence's place in this range."""
_LATE_IMPORTS = range(2**48, 2**49)
"""Only a client may do that. Any other's deadline has twice that place here, and one more if it is unread."""
_UNREAD = 2**61
"""Is added to an old sequence whose receipt the import has not seen."""
_ANCESTOR_STRIDE = 128


@dataclass(frozen=True)
class KeyedCall:
    client: "AsyncClient"
    asking: asyncio.Lock
    """Held while the ledger is asked whether it has all keys, so that concurrent calls ask only once."""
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
            return await self._first_of(await self._send(request))
        except SequenceTaken as taken:
            # Under protocol version 2, a request had only the first half of the tag, as its nonce.
            taker, nonce = _request_of(taken.receipt), int.from_bytes(reference_of(self.key)[:8], "little")
            is_of_key = taker.nonce == nonce and taker.operation != Void()
            return await self._first_of(taken.receipt) if is_of_key else None
        except CalledOff as voided:
            void = voided.receipt
        # A plain void ends one request. The key ends only if no other has used it, and once none can.
        if _request_of(void).tag is None:
            await self._get_ready()
            void = await self._send_void(self.key, None)
        return await self._first_of(void)

    async def _send(self, request: Request) -> Receipt:
        try:
            return await self.client.submit(request, self.deadline)
        except Declined as declined:
            if declined.code != "WRONG_KEY" or request.key == self.outbox.public_key:
                raise
        twin = await asyncio.to_thread(self.outbox.twin, self.key, request)
        # If the twin takes the sequence, it is then known by its tag.
        with contextlib.suppress(SequenceTaken):
            await self.client.submit(twin, self.deadline)
        return await self.client.submit(request, self.deadline)

    async def _request(self, until: int | None, lost: Request | None) -> Request:
        """The request that the folder has under the key, or else a new one."""
        outbox, stored = self.outbox, await self._stored()
        if stored is None or stored == lost:
            await self._get_ready()
            used = await self.client.sequences(outbox.sender, self.deadline)
            return await asyncio.to_thread(
                outbox.sign, self.key, self.operation, until, (used.floor, used.next), lost, self.deadline
            )
        if stored.tag and outbox.is_ready():
            return stored
        # Under a sequence that is used, any request can only fetch a receipt.
        if await self.client.receipt(stored.sender, stored.sequence, self.deadline):
            return stored
        await self._get_ready()
        return stored if stored.tag else await asyncio.to_thread(outbox.twin, self.key, stored)

    async def _get_ready(self) -> None:
        """Fails unless the ledger has all of the sender's keys, since one that it lacks may have paid."""
        if self.outbox.is_ready():
            return
        try:
            async with asyncio.timeout(self.deadline):
                await self.asking.acquire()
        except TimeoutError:
            raise in_doubt("another call is still asking the ledger") from None
        try:
            if not self.outbox.is_ready():
                await self._check_ledger_has_all_keys()
                await asyncio.to_thread(self.outbox.write_ready, self.deadline)
        finally:
            self.asking.release()

    async def _check_ledger_has_all_keys(self) -> None:
        sender = self.outbox.sender
        _, kept = await self.client._sequences_and_tags(sender, self.deadline)
        if kept is TagsKept.NOT_YET:
            raise in_doubt(
                "the ledger keeps keys only from protocol version 3 on; have the governors run "
                "`epochal governor allow-version`, and after the next close run `epochal outbox import`"
            )
        # An export numbers members and governors anew, so only a client has keys from before it.
        has_older_network = sender.role is Role.CLIENT and self.client.light_client.network.endswith(
            b"export"
        )
        if kept is TagsKept.ALWAYS and not has_older_network:
            return
        if isinstance((await self._send_void(_ALL_IMPORTED, _long_ago())).entry.outcome, Repeated):
            return
        if has_older_network or not await self._began_with_tags():
            raise in_doubt(
                f"the ledger may lack keys that {sender} used before protocol version 3 or before an export; "
                f"run `epochal outbox import --sender {sender}` once, with every outbox that it has used"
            )
        # So no other folder need follow the checkpoints back.
        await self._send_void(_ALL_IMPORTED, None)

    async def _began_with_tags(self) -> bool:
        """Whether genesis says so. Nodes may have lost its checkpoint, and an import is then the way on."""
        oldest = self.client.light_client.latest
        try:
            while oldest.epoch > 0 and oldest.next_version >= TAGS_FROM_VERSION:
                oldest = await self.client._ask(functools.partial(_ancestor_of, oldest), self.deadline)
        except (OutcomeUnknown, Declined):
            return False
        return oldest.next_version >= TAGS_FROM_VERSION

    async def _stored(self) -> Request | None:
        try:
            return await asyncio.to_thread(self.outbox.stored, self.key, self.operation, self.deadline)
        except KeyReused as reused:
            if await self._is_first(reused.request):
                raise
        # Another folder may have used the key first, for this very operation.
        await self._get_ready()
        question = await self._send_void(self.key, long_ago := _long_ago())
        first = _request_of(receipt := await self._first_of(question))
        if first.operation != Void():
            await asyncio.to_thread(self.outbox.adopt, self.key, first, self.deadline)
        elif first.deadline != long_ago:
            raise CalledOff(receipt)
        return await asyncio.to_thread(self.outbox.stored, self.key, self.operation, self.deadline)

    async def _is_first(self, stored: Request) -> bool:
        """Whether a stored request is the key's first, as far as the ledger can tell."""
        # Release 486dc0ef takes an import's request for the key's first, and stores it.
        if _imported_sequence(stored) is not None:
            return False
        own = await self.client.receipt(stored.sender, stored.sequence, self.deadline)
        return own is not None and own.entry.request == stored and not isinstance(own.entry.outcome, Repeated)

    async def _send_void(self, key: str, until: int | None) -> Receipt:
        """Sends a void with that key's tag under a new sequence, and returns its own receipt."""
        for _ in range(MAX_RACES + 1):
            used = await self.client.sequences(self.outbox.sender, self.deadline)
            void = await asyncio.to_thread(self.outbox.sign_void, key, until, (used.floor, used.next))
            with contextlib.suppress(SequenceTaken):
                return await self.client.submit(void, self.deadline)
        raise OutcomeUnknown(_LOST_EVERY_RACE)

    async def _first_of(self, receipt: Receipt) -> Receipt:
        """Follows a repeat to the request that it repeats, and an import's request to the old one."""
        if isinstance(outcome := receipt.entry.outcome, Repeated):
            if (earlier := outcome.first - INHERITED) >= 0:
                raise in_doubt(
                    f"sequence {earlier} of an earlier network used it before the export; read that receipt "
                    "and, if it is an import's, which is always refused, that of the sequence which it names"
                )
            receipt = await self._receipt_of_first(outcome.first)
        if (old := _imported_sequence(_request_of(receipt))) is None:
            return receipt
        if old >= _UNREAD:
            raise in_doubt(
                f"it was signed as sequence {old - _UNREAD} of an earlier network, "
                "or of a part of the log that its import could not read; look there for that receipt"
            )
        return await self._receipt_of_first(old)

    async def _receipt_of_first(self, sequence: int) -> Receipt:
        why = "no node gave it"
        try:
            if (first := await self.client.receipt(self.outbox.sender, sequence, self.deadline)) is not None:
                return first
        except OutcomeUnknown as error:
            why = str(error)
        raise in_doubt(f"sequence {sequence} has used it, and its receipt cannot be read: {why}")


async def _ancestor_of(trusted: Checkpoint, endpoint: Endpoint) -> Checkpoint:
    """The checkpoint that is a stride before a trusted one, or else genesis."""
    start, chain = max(trusted.epoch - _ANCESTOR_STRIDE, 0), list[Checkpoint]()
    while start + len(chain) < trusted.epoch:
        if not (page := (await endpoint.checkpoints(start + len(chain)))[0]):
            raise Invalid("it withholds a checkpoint")
        chain += [each.checkpoint for each in page]
    for parent in reversed(chain[: trusted.epoch - start]):
        if trusted.previous != parent.digest and not trusted.recovers_from(parent):
            raise Invalid("its checkpoints do not lead to the trusted one")
        trusted = parent
    return trusted


def _long_ago() -> int:
    """The deadline of a void that only asks. No two are alike, so none gets an earlier one's receipt."""
    return secrets.randbits(48)


def _imported_sequence(request: Request) -> int | None:
    operation = request.operation
    if request.tag and isinstance(operation, Reject) and operation.hold in _IMPORTS:
        return operation.hold - _IMPORTS.start
    is_late_import = (request.deadline or 0) in _LATE_IMPORTS
    if request.tag and is_late_import and operation in (CancelKeyChange(), Approve(EarlyClose(2**64 - 1))):
        old, is_unread = divmod((request.deadline or 0) - _LATE_IMPORTS.start, 2)
        return old + is_unread * _UNREAD
    return None


def _request_of(receipt: Receipt) -> Request:
    assert receipt.entry.request is not None
    return receipt.entry.request
