"""Proofs of what the ledger keeps for one sender: its window of sequences, and a client's two lists."""

import enum
import struct
from collections.abc import Sequence
from dataclasses import dataclass

from .certificates import LedgerHead
from .codec import U32, U64, Hash, decode, decode_prefix, encode
from .domains import hash_as
from .errors import Invalid
from .operations import Freeze
from .proofs import CommitProof, LeafProof
from .request import Role, Sender

FEED, ACCOUNTS = 0, 8
"""Where each of a client's lists begins, among its 16 records."""
_SPACED = 2**62
"""Added to the address of a segment in which each client has a leaf to itself."""
_CHAINS = 7
_ZERO = bytes(32)
TAGS_FROM_VERSION = 3


@dataclass(frozen=True)
class Sequences:
    floor: int
    """The lowest unused."""
    next: int
    """One above the highest used."""


class TagsKept(enum.Enum):
    """Since when the ledger has kept the tags of idempotency keys."""

    NOT_YET = enum.auto()
    SINCE_UPGRADE = enum.auto()
    ALWAYS = enum.auto()


@dataclass(frozen=True)
class Table:
    length: U64
    segments: tuple[U64, ...]

    def address(self, number: int, width: int, offset: int = 0) -> int | None:
        found = self._find(number)
        return found and found[0] + width * found[2] + offset

    def of_client(self, number: int, which: int | None = None) -> int | None:
        """The address of a client's window, or of one of its lists."""
        if not (found := self._find(number)):
            return None
        segment, size, place = found
        first, width = (segment - _SPACED, 16) if segment >= _SPACED else (segment, 2)
        return first + (width * place if which is None else width * size + 16 * place + which)

    def _find(self, number: int) -> tuple[int, int, int] | None:
        """A slot's segment, the slots in that, and its place among them."""
        segment = (number // 8 + 1).bit_length() - 1
        if number >= self.length or segment >= len(self.segments):
            return None
        size = 8 << segment
        return self.segments[segment], size, number + 8 - size


@dataclass(frozen=True)
class Tables:
    clients: Table
    members: Table
    governors: Table


def _tables(header: LeafProof, head: LedgerHead) -> Tables:
    header.records(0, head)
    return decode_prefix(Tables, header.leaf)


def member_in(window: bytes) -> int:
    return int.from_bytes(window[24:28], "little")


def governors_freeze(leaves: Sequence[LeafProof], owner: int, head: LedgerHead) -> Freeze:
    """What the governors have frozen of a client's bank, from the three leaves that come with a balance."""
    header, client, member = leaves
    tables = _tables(header, head)

    def records(leaf: LeafProof, address: int | None) -> bytes:
        if address is None:
            raise Invalid("the proof is not of that sender")
        return b"".join(leaf.records(address, head))

    bank = member_in(records(client, tables.clients.of_client(owner)))
    data = records(member, tables.members.address(bank, 56, offset=2))
    at = 4 + decode(U32, data[:4]) + 16
    # Each of three fields has a payload of this size, unless its tag is 0.
    for size in (8, 8, 1):
        at += 1 + (size if data[at] else 0)
    return decode(Freeze, data[at + 72 : at + 74])


@dataclass(frozen=True)
class SlotProof:
    header: LeafProof
    leaf: LeafProof | None
    commit_proof: CommitProof

    def sequences(self, sender: Sender, head: LedgerHead) -> Sequences | None:
        """The sender's window in that state; None if it is proved that there is no such sender."""
        tables, number = _tables(self.header, head), sender.number
        addresses = {
            Role.CLIENT: tables.clients.of_client(number),
            Role.OPERATOR: tables.members.address(number, 56),
            Role.RECOVERY: tables.members.address(number, 56, offset=1),
            Role.GOVERNOR: tables.governors.address(number, 128),
        }
        records = self._records(addresses.get(sender.role), head)
        if not records:
            return None
        floor, ahead, ring = (decode(U64, records[0][at : at + 8]) for at in (0, 8, 16))
        return Sequences(floor, floor + (ahead if ring else ahead.bit_length()))

    def tags_kept(self, head: LedgerHead) -> TagsKept:
        # The rules, the governors' threshold and the default ceiling lie between the tables and the version.
        start = len(encode(_tables(self.header, head)))
        version, _, motions = struct.unpack_from("<116xIIQ", self.header.leaf, start)
        if version < TAGS_FROM_VERSION:
            return TagsKept.NOT_YET
        return TagsKept.SINCE_UPGRADE if motions else TagsKept.ALWAYS

    def member(self, client: int, head: LedgerHead) -> int:
        """Which member a client is of, from the proof of its window."""
        records = self._records(_tables(self.header, head).clients.of_client(client), head)
        if not records:
            raise Invalid("it proves that there is no such sender")
        return member_in(records[0])

    def chains(self, client: int, which: int, head: LedgerHead) -> list[bytes]:
        """The latest values of a list's chains. The lists of a client that does not exist are empty."""
        records = self._records(_tables(self.header, head).clients.of_client(client, which), head)
        return records[1 : 1 + _CHAINS] or [_ZERO]

    def _records(self, address: int | None, head: LedgerHead) -> list[bytes]:
        if address is None and self.leaf is None:
            return []
        if address is None or self.leaf is None:
            raise Invalid("the proof is not of that sender")
        return self.leaf.records(address, head)


@dataclass(frozen=True)
class Item:
    key: U64
    """In a feed, the position of an entry. In a list of accounts, the number of one."""
    accounts: tuple[U64, ...] = ()

    def after(self, chain: bytes) -> bytes:
        return hash_as("list node", chain + hash_as("list item", encode(self)))


@dataclass(frozen=True)
class Previous:
    before: Hash
    item: Item


@dataclass(frozen=True)
class Sibling:
    is_right: bool
    hash: Hash


@dataclass(frozen=True)
class ListProof:
    slot: SlotProof
    previous: Previous | None
    path: tuple[Sibling, ...]

    def verify(self, client: int, which: int, start: int, page: Sequence[Item], head: LedgerHead) -> None:
        """The page must be the list's first items from that key on, and empty only if there are none."""
        chains, previous = self.slot.chains(client, which, head), self.previous
        if (previous and previous.item.key >= start) or (page and page[0].key < start):
            raise Invalid("the page starts elsewhere than was asked")
        node = previous.item.after(previous.before) if previous else _ZERO
        for item in page:
            node = item.after(node)
        for sibling in self.path if page else ():
            node = hash_as("list node", node + sibling.hash if sibling.is_right else sibling.hash + node)
        if node not in (chains if page else chains[:1]):
            raise Invalid("the page leaves something out of the list, or adds to it")
