"""Reads back what a bank has set on an account, and what waits to be paid from it. See `docs/records.md`.

The state keeps these as *notes* in hash tables, one for each bank. So a list is proved complete by reading
the whole table. That can take several calls, each under a later root, which is sound because no note moves.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Annotated, Self, TypeVar

from .business_days import BusinessDays
from .certificates import LedgerHead
from .codec import U32, U64, Hash, decode, decode_prefix, fixed
from .directory import MemberListing
from .errors import Invalid
from .limits import READS_AT_ONCE
from .operations import ApprovalRule, Caps, ListedCredential, Quota
from .slots import Table, Tables, member_in

T = TypeVar("T")
Q = TypeVar("Q")
ReadRecords = Callable[[range], Awaitable[tuple[bytes, LedgerHead]]]

_HEADER_RECORDS, _PROFILE_RECORDS, _FIRST_SEGMENT_RECORDS, _MAX_RECORDS = 127, 768, 128, 1024
_SLOT_BYTES = 64
_ALLOWANCE, _APPROVAL_RULE, _QUEUED = 2, 3, 5


@dataclass(frozen=True)
class Allowance:
    """One client's right to pay from an account that it does not own."""

    client: int
    caps: Caps
    spent_today: int
    """What it has paid in this business day, with open holds counted."""


@dataclass(frozen=True)
class AccountLimits:
    """Who may pay from an account besides its owner, and which of its payments need a second key."""

    allowances: list[Allowance]
    """In the order of their clients."""
    approval: ApprovalRule | None
    treasury: int | None
    """The client that may sweep all the accounts of its bank."""
    epoch: int
    position: int
    """Those of a proved point of the log that none of this is older than."""


@dataclass(frozen=True)
class _Rules:
    before_quota: Annotated[bytes, fixed(40)]
    quota: Quota
    days: BusinessDays
    after_days: Annotated[bytes, fixed(16)]


@dataclass(frozen=True)
class _Pending:
    called: bool


@dataclass(frozen=True)
class _Open:
    flags: Annotated[bytes, fixed(2)]


@dataclass(frozen=True)
class _Requested:
    pass


@dataclass(frozen=True)
class _Header:
    """The ledger's header, as far as its table of profiles."""

    senders: Tables
    rules: _Rules
    threshold_to_since: Annotated[bytes, fixed(44)]
    roll_call: _Pending | _Open | _Requested
    forfeited_to_spare_rings: Annotated[bytes, fixed(32)]
    enacted_to_seats: Tables
    cutoff: U64
    holds: Annotated[bytes, fixed(16)]
    hold_slots: Table
    hold_order: Table
    closed_at: U64
    archives: tuple[Annotated[bytes, fixed(40)], ...]
    dropped: U64
    waived: tuple[Annotated[bytes, fixed(16)], ...]
    reseated_at_to_rekeyings: Annotated[bytes, fixed(24)]
    next_rules: _Rules | None
    rules_revision: U64
    motions: Table
    oversight: U64
    profiles: Table


@dataclass(frozen=True)
class _Profile:
    treasury: U32 | None
    digest: Hash
    listing: MemberListing
    credentials: tuple[ListedCredential, ...]
    payments: tuple[U64, ...]
    limits: tuple[U64, ...]
    waiting: tuple[U64, ...]
    """The addresses of the segments of each table."""


@dataclass(frozen=True)
class _AllowanceNote:
    account: U64
    client: U32
    day: U64
    spent: U64
    caps: Caps | None


@dataclass(frozen=True)
class _RuleNote:
    account: U64
    rule: ApprovalRule


@dataclass(frozen=True)
class _QueuedNote:
    position: U64
    sender: U32
    owner: U32


async def read_business_days(read: ReadRecords) -> BusinessDays:
    data, _ = await read(range(_HEADER_RECORDS))
    return decode_prefix(_Header, data).rules.days


class BankNotes:
    """The notes of one client's bank."""

    def __init__(self, read: ReadRecords, head: LedgerHead, cutoff: int, profile: _Profile | None) -> None:
        self._read, self.head, self._cutoff, self._profile = read, head, cutoff, profile

    @classmethod
    async def of(cls, client: int, read: ReadRecords) -> Self:
        data, head = await read(range(_HEADER_RECORDS))
        header = decode_prefix(_Header, data)
        window = header.senders.clients.of_client(client)
        if window is None:
            raise Invalid("the ledger has no such client")
        member = member_in((await read(range(window, window + 1)))[0])
        first, profile = header.profiles.address(member, _PROFILE_RECORDS), None
        if first is not None:
            profile = decode_prefix(_Profile, (await read(range(first, first + _PROFILE_RECORDS)))[0])
        return cls(read, head, header.cutoff, profile)

    async def limits(self, account: int) -> AccountLimits:
        table = await self._table(self._profile.limits if self._profile else ())
        notes = {
            it.client: it for it in self._find(table, _ALLOWANCE, _AllowanceNote) if it.account == account
        }
        allowances = [
            Allowance(client, note.caps, note.spent if note.day >= self._cutoff else 0)
            for client, note in sorted(notes.items())
            if note.caps
        ]
        rules = {note.account: note.rule for note in self._find(table, _APPROVAL_RULE, _RuleNote)}
        treasury = self._profile.treasury if self._profile else None
        return AccountLimits(allowances, rules.get(account), treasury, self.head.epoch, self.head.position)

    async def queued(self, owner: int) -> dict[int, int]:
        """When each payment that would debit any of that client's accounts ends, by where it was queued."""
        table = await self._table(self._profile.waiting if self._profile else ())
        return {
            note.position: decode(U64, table[at : at + 8])
            for at in range(0, len(table), _SLOT_BYTES)
            for note in self._find(table[at : at + _SLOT_BYTES], _QUEUED, _QueuedNote)
            if note.owner == owner
        }

    async def _table(self, segments: Sequence[int]) -> bytes:
        whole = [range(first, first + _FIRST_SEGMENT_RECORDS * 4**nth) for nth, first in enumerate(segments)]
        pages = [each[at : at + _MAX_RECORDS] for each in whole for at in range(0, len(each), _MAX_RECORDS)]
        return b"".join(data for data, _ in await read_each(self._read, pages))

    def _find(self, table: bytes, tag: int, kind: type[T]) -> Iterator[T]:
        """A slot has the expiry, the key's tag, and then the rest of the key and the value."""
        for slot in (table[at : at + _SLOT_BYTES] for at in range(0, len(table), _SLOT_BYTES)):
            if slot[8] == tag and self.head.time < decode(U64, slot[:8]):
                yield decode_prefix(kind, slot[9:])


async def read_each(read: Callable[[Q], Awaitable[T]], questions: Sequence[Q]) -> list[T]:
    """A few at a time."""
    answers: list[T] = []
    for first in range(0, len(questions), READS_AT_ONCE):
        answers += await asyncio.gather(*map(read, questions[first : first + READS_AT_ONCE]))
    return answers
