"""The calls that a program makes. The Rust client verifies each answer before it returns."""

import asyncio
import json
import struct
import weakref
from collections.abc import AsyncGenerator, Iterable
from typing import Any, Self

from . import _native, native
from .answers import BALANCE, AccountLimits, Sequences, balance_of
from .answers import VerifiedBalance as VerifiedBalance
from .business_days import BusinessDays
from .codec import U32, U64, Hash, decode, encode, require
from .connection import Connection
from .directory import Directory
from .entry import Done, Entry, Executed, Outcome
from .errors import EpochalError, OutcomeUnknown, TrustError
from .messages import Call, ClientMethod, Method
from .operations import Operation, PaymentId, ProvePayment, Reference
from .outbox import Outbox
from .profile import Profile
from .proofs import Receipt
from .records import MAX_ACCOUNTS, Account, CurrencyStatus, Record
from .request import EncodedRequest, Request, Sender
from .resolver import Waiting
from .sealing import text_digest
from .statement import AccountStatement, FeedPage, Lines, Listing, Mark, feed_items
from .trust import LightClient

DEADLINE = 30.0
"""In seconds, for a call that is given none."""
_SUBMIT, _BALANCE = Call.SUBMIT.value, Call.BALANCE.value
_ENTRY_HEAD = struct.Struct("<QQQ")
_BEFORE_REQUEST = _ENTRY_HEAD.size + 1 + 4
_DONE = Done()
_ENCODED_DONE = encode(_DONE, Outcome)
_LARGE_BYTES = 1 << 20


class _Standing:
    """What a client with no trust file had verified by its latest answer, for a forked child to read."""

    def __init__(self, client: _native.Object) -> None:
        self._client = client
        self.verified = bytes(16)
        self.failure: TrustError | None = None

    def update(self) -> None:
        try:
            self.verified = native.call(self._client, Method.CLIENT, ClientMethod.STANDING)[:16]
        except TrustError as failure:
            self.failure = failure


class AsyncClient:
    """Believes no validator: all that it returns as fact was verified by its light client.

    It prefers its first endpoint, and uses the others while that one fails. Any number of calls may run at
    once. A call that has no verified answer after `deadline` seconds raises `OutcomeUnknown`.
    """

    def __init__(self, connection: Connection, *, has_trust_file: bool) -> None:
        """Use `connect`."""
        self._connection, self._call, self._client = connection, connection.call, connection.client()
        self.light_client = LightClient._of(self._client)
        self._given, self._standing = 0, _Standing(self._client)
        self._has_trust_file = has_trust_file
        connection.before_answers = None if has_trust_file else self._standing.update
        # The event loop holds the connection, and so would keep an abandoned client's threads for ever.
        weakref.finalize(self, connection.stop).atexit = False

    @classmethod
    async def connect(cls, profile: Profile, deadline: float = DEADLINE) -> Self:
        opening, connection = Call.OPEN + profile._encode(), Connection()
        try:
            await connection.call(opening, deadline)
            return cls(connection, has_trust_file=bool(profile.trust_file))
        except BaseException:
            await connection.close()
            raise

    @property
    def seen(self) -> int:
        """The highest position verified, here or by any program with this trust file. Reads are never older.

        With no trust file, raise it to carry it across a restart.
        """
        return int.from_bytes(self._ask(ClientMethod.SEEN), "little")

    @seen.setter
    def seen(self, position: int) -> None:
        self._ask(ClientMethod.HAS_SEEN, encode(position, U64))
        self._given = max(self._given, position)

    def resume(self, earlier: "AsyncClient") -> None:
        """Takes over what an earlier client has seen. With a trust file, only the position on disk counts."""
        self.seen = earlier._given
        if not self._has_trust_file:
            self._ask(ClientMethod.RESUME, earlier._standing.verified)
            self._standing.update()

    async def submit(self, request: Request, deadline: float = DEADLINE) -> Receipt:
        """Sends the request, again and elsewhere if need be, until it holds a verified receipt.

        Sending a request that already has its entry returns the receipt of that entry. Any number may run at
        once. They leave in batches, in the order in which they began.
        """
        data = request._data
        entry, proof = await self._call(_SUBMIT + len(data).to_bytes(4, "little") + data, deadline)
        # Any other request's entry would have been a failure.
        rest = entry[_BEFORE_REQUEST + len(data) :]
        executed = Executed(request, _DONE if rest == _ENCODED_DONE else decode(Outcome, rest))
        position, epoch, time = _ENTRY_HEAD.unpack_from(entry)
        return Receipt._of(Entry(position, epoch, time, executed), proof)

    async def submit_once(
        self,
        outbox: Outbox,
        idempotency_key: str,
        operation: Operation,
        until: int | None = None,
        deadline: float = DEADLINE,
    ) -> Receipt:
        """Has the operation executed once, however often this is called with the same key.

        Every call must give the same operation, so take its reference from `reference_of` or your records.
        After any error it is safe to call again. A refusal by the ledger is as final as a payment: to try
        again, use a new key. So is `CalledOff`.

        `until` is the request's own deadline, of which the first call's counts.
        """
        order = idempotency_key, encode(operation, Operation), text_digest(operation), until
        call = Call.SUBMIT_ONCE + outbox._encode() + encode(order, tuple[str, bytes, Hash | None, U64 | None])
        self._connection.outboxes[id(outbox)] = outbox
        try:
            entry, proof = await self._call(call, deadline)
        except OutcomeUnknown as error:
            outbox._name_cause_of(error)
            raise
        return Receipt._of(decode(Entry, entry), proof)

    async def receipt(self, sender: Sender, sequence: int, deadline: float = DEADLINE) -> Receipt | None:
        """The receipt of whatever request used that sequence.

        None if several validators know of none, which does not prove that there will be none.
        """
        found = await self._call(Call.RECEIPT + encode(sender) + encode(sequence, U64), deadline)
        return Receipt._of(decode(Entry, found[0]), found[1]) if found else None

    async def balance(self, account: int, deadline: float = DEADLINE) -> VerifiedBalance:
        """A proved reading, no older than anything that this client had verified when it was called."""
        return balance_of(BALANCE.unpack(await self._call(_BALANCE + _account(account), deadline)))

    async def balances(self, accounts: Iterable[int], deadline: float = DEADLINE) -> list[VerifiedBalance]:
        """The same for each of many accounts, in their order. Each reading has a position of its own."""
        numbers = list(map(_account, accounts))
        read = await self._call(Call.BALANCES + encode(len(numbers), U32) + b"".join(numbers), deadline)
        return list(map(balance_of, BALANCE.iter_unpack(read[4:])))

    async def directory(self, deadline: float = DEADLINE) -> Directory:
        """The directory, with proof. No part of it is older than anything that this client had verified."""
        return decode(Directory, await self._call(Call.DIRECTORY, deadline))

    async def member_of(self, client: int, deadline: float = DEADLINE) -> int:
        """The member whose client this is, with proof. Details are sealed to the members of two accounts."""
        return int.from_bytes(await self._call(Call.MEMBER_OF + encode(client, U32), deadline), "little")

    async def limits(self, account: int, deadline: float = DEADLINE) -> AccountLimits:
        """An account's allowances, approval rule and treasury, with proof that none is left out.

        One that is set or ended during the call may be shown or not. `deadline` applies to each read.
        """
        return decode(AccountLimits, await self._call(Call.LIMITS + _account(account), deadline))

    async def queued(self, account: int, deadline: float = DEADLINE) -> Listing[int, Waiting]:
        """The queued payments that would debit an account, by position, with the same proof.

        One whose sender's key has since been replaced is listed until it ends, though it cannot settle.
        """
        answer = await self._call(Call.QUEUED + _account(account), deadline)
        epoch, position, queue = decode(tuple[U64, U64, list[Waiting]], answer)
        return Listing({each.payment.position: each for each in queue}, epoch, position)

    async def request_of(self, payment: PaymentId, deadline: float = DEADLINE) -> Request | None:
        """The request that has the reason code and sealed details of a line of a feed or a statement.

        For a netted payment, that is the one that queued it. The ledger's own entries have none.
        """
        answer = await self._call(Call.REQUEST_OF + encode(payment), deadline)
        request: Request | None = decode(EncodedRequest | None, answer)
        return request

    async def business_days(self, deadline: float = DEADLINE) -> BusinessDays:
        """When the network's business days end, with proof. The credential must be one that may read all."""
        return decode(BusinessDays, await self._call(Call.BUSINESS_DAYS, deadline))

    async def currencies(self, deadline: float = DEADLINE) -> Listing[str, CurrencyStatus]:
        """Every currency by its code, each with its proved supply. Decimals never change, and may be kept."""
        answer = await self._call(Call.CURRENCIES, deadline)
        epoch, position, records = decode(tuple[U64, U64, list[Record]], answer)
        known = filter(None, map(CurrencyStatus.from_record, records))
        return Listing({each.currency: each for each in known}, epoch, position)

    async def log(self, start: int, limit: int = 0, deadline: float = DEADLINE) -> list[Entry]:
        """At least one verified entry from that position on, and at most `limit` unless that is 0."""
        require(start >= 1, "the first entry is at position 1")
        call = Call.LOG + encode((start, limit), tuple[U64, U32])
        return decode(list[Entry], await self._call(call, deadline))

    async def payment_proof(self, payment: PaymentId, deadline: float = DEADLINE) -> ProvePayment:
        """What a payee submits before it first returns a payment.

        If the outcome is false, call this again and submit that: the log may outgrow the first proof, but not
        the second.
        """
        proof: ProvePayment = decode(
            Operation, await self._call(Call.PAYMENT_PROOF + encode(payment), deadline)
        )
        return proof

    async def follow(self, start: int) -> AsyncGenerator[list[Entry], None]:
        """Page after verified page from that position on, with no gaps. It waits out any silence."""
        while True:
            entries = await self._next_page(start)
            start = entries[-1].position + 1
            yield entries

    async def _next_page(self, start: int) -> list[Entry]:
        while True:
            try:
                return await self.log(start)
            except OutcomeUnknown:
                if self._connection.has_ended:
                    raise

    async def statement(
        self,
        account: int,
        start: int = 1,
        limit: int = 0,
        reference: bytes | None = None,
        deadline: float = DEADLINE,
    ) -> Lines:
        """What moved the account's money from that position on, or only the transfers with that reference.

        A page has the lines of at most `limit` entries, unless that is 0. Some endpoint must keep statements.
        """
        require(reference is None or len(reference) == 16, "a reference is 16 bytes")
        asked = encode((start, limit, reference), tuple[U64, U32, Reference | None])
        return decode(Lines, await self._call(Call.STATEMENT + _account(account) + asked, deadline))

    async def proved_statement(
        self, account: int, since: Mark | None = None, deadline: float = DEADLINE
    ) -> AccountStatement:
        """All of an account's lines after a mark, with proof that none is missing, and of every balance.

        Cut a business day out of it with `before`, and keep that day's `mark` for the next call. Without a
        mark it reads the account's whole history. It raises `Invalid` if every node leaves a line out.
        """
        answer = await self._call(
            Call.PROVED_STATEMENT + _account(account) + encode(since or Mark()), deadline
        )
        if len(answer) < _LARGE_BYTES:
            return decode(AccountStatement, answer)
        # It has no bound, so the event loop must get turns meanwhile.
        return await asyncio.to_thread(lambda: decode(AccountStatement, answer))

    async def accounts(self, owner: int, start: int = 0, deadline: float = DEADLINE) -> Listing[int, Account]:
        """A page of a client's accounts from that number on, which is empty if there are no more.

        It is proved that none is left out. Some endpoint must keep statements.
        """
        answer = await self._call(Call.ACCOUNTS + encode((owner, start), tuple[U32, U64]), deadline)
        epoch, position, records = decode(tuple[U64, U64, list[tuple[U64, Record]]], answer)
        accounts = {number: it for number, record in records if (it := Account.from_record(record))}
        return Listing(accounts, epoch, position)

    async def feed(self, owner: int, start: int = 1, deadline: float = DEADLINE) -> FeedPage:
        """The next payments and holds of a client's accounts from that position on; perhaps none yet.

        All the items of one entry come together. It is proved that none is left out, so one honest endpoint
        that keeps statements is enough.
        """
        answer = await self._call(Call.FEED + encode((owner, start), tuple[U32, U64]), deadline)
        entries, *place = decode(tuple[list[tuple[Entry, list[U64]]], U64, U64, U64], answer)
        return FeedPage([item for entry, own in entries for item in feed_items(entry, set(own))], *place)

    async def sequences(self, sender: Sender, deadline: float = DEADLINE) -> Sequences:
        """The sequences that a sender has used, with proof, and no older than anything verified before.

        A proof can still be stale, which would waste requests. So it is the newest that up to three
        validators give promptly.
        """
        return decode(Sequences, await self._call(Call.SEQUENCES + encode(sender), deadline))

    async def status(self, deadline: float = DEADLINE) -> dict[str, Any]:
        """What one validator says of itself, with no proof."""
        status: dict[str, Any] = json.loads(await self._call(Call.STATUS, deadline))
        return status

    async def close(self) -> None:
        await self._connection.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def _ask(self, *method: bytes) -> bytes:
        return native.call(self._client, Method.CLIENT, *method)

    def _latest_epoch(self) -> bytes:
        """What to give `_still_trusts`, for the answer of a call that begins now."""
        return self._ask(ClientMethod.STANDING)[16:]

    def _still_trusts(self, epoch: bytes) -> bool:
        """A renewal of trust since then calls for a new proof."""
        try:
            self._ask(ClientMethod.STILL_TRUSTS, epoch)
        except EpochalError:
            return False
        return True


def _account(number: int) -> bytes:
    require(hasattr(number, "__index__") and 0 <= number < MAX_ACCOUNTS, "an account's number is below 2^40")
    return int(number).to_bytes(8, "little")
