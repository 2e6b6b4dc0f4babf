"""What a node answers: a claim, a proof of it under a ledger head, and a commit proof of that head."""

import functools
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Annotated

from .certificates import LedgerHead, Qc
from .codec import Hash, fixed
from .domains import hash_as
from .entry import Entry
from .errors import Invalid
from .records import FIRST_SUPPLY_ACCOUNT, MAX_CURRENCIES, Account, CurrencyStatus

MAX_ACCOUNTS = 1 << 40
_FIRST_CURRENCY = 128
_STATE_DEPTH, _RECORDS_PER_LEAF, _RECORD_BYTES = 37, 16, 32

CommitProof = Qc | LedgerHead
"""A commit certificate, or the ledger head of a checkpoint. `LightClient.verify_commit` judges it."""


@dataclass(frozen=True)
class RangeProof:
    before: tuple[Hash, ...]
    after: tuple[Hash, ...]

    def verify(self, entries: Sequence[Entry], head: LedgerHead) -> None:
        """An entry's hash covers its position, so this also proves that there are no gaps."""
        self._subtrees(entries, head)

    def split(self, entries: Sequence[Entry], head: LedgerHead) -> list["RangeProof"]:
        """Verifies the entries, and gives the proof of each alone."""
        known, first, end = self._subtrees(entries, head), entries[0].position - 1, entries[-1].position
        # The cover of a range is one subtree, and the cover of the rest.
        before: dict[int, tuple[bytes, ...]] = {0: ()}
        after: dict[int, tuple[bytes, ...]] = {head.position: ()}

        def up_to(leaf: int) -> tuple[bytes, ...]:
            if leaf not in before:
                size = leaf & -leaf
                before[leaf] = (*up_to(leaf - size), known[leaf, size])
            return before[leaf]

        def onward(leaf: int) -> tuple[bytes, ...]:
            if leaf not in after:
                size = _largest(leaf, head.position)
                after[leaf] = (known[leaf + size, size], *onward(leaf + size))
            return after[leaf]

        return [RangeProof(up_to(leaf), onward(leaf + 1)) for leaf in range(first, end)]

    def _subtrees(self, entries: Sequence[Entry], head: LedgerHead) -> dict[tuple[int, int], bytes]:
        """The verified hash of each perfect subtree on the way to the root, by its end and its size."""
        first = entries[0].position - 1 if entries else -1
        end = first + len(entries)
        if first < 0 or end > head.position:
            raise Invalid("the entries are not within the certified log")
        left, right = list(_cover(0, first)), list(_cover(end, head.position))
        if (len(left), len(right)) != (len(self.before), len(self.after)):
            raise Invalid("the proof has the wrong number of hashes")

        stack: list[tuple[int, bytes]] = []
        known, reached = {}, 0
        hashes = [*self.before, *(entry.hash for entry in entries), *self.after]
        for size, node in zip(left + [1] * len(entries) + right, hashes, strict=True):
            reached += size
            known[reached, size] = node
            while stack and stack[-1][0] == size:
                size, node = 2 * size, hash_as("log node", stack.pop()[1] + node)
                known[reached, size] = node
            stack.append((size, node))
        root = stack.pop()[1]
        for _, peak in reversed(stack):
            root = hash_as("log node", peak + root)
        if root != head.log_root:
            raise Invalid("the proof does not lead to the certified log root")
        return known


def _cover(start: int, end: int) -> Iterator[int]:
    """The sizes of the fewest perfect subtrees over these leaves, from the left."""
    while start < end:
        yield (size := _largest(start, end))
        start += size


def _largest(start: int, end: int) -> int:
    fits = 1 << (end - start).bit_length() - 1
    return start & -start if 0 < start & -start < fits else fits


@functools.lru_cache(maxsize=4096)
def _state_node(children: bytes) -> bytes:
    """The paths of one state have their upper parts in common."""
    return hash_as("state node", children)


@dataclass(frozen=True)
class LeafProof:
    leaf: Annotated[bytes, fixed(_RECORDS_PER_LEAF * _RECORD_BYTES)]
    path: tuple[Hash, ...]

    def account(self, number: int, head: LedgerHead) -> Account | None:
        """The account in that state; None if it is proved that there is none."""
        if not 0 <= number < MAX_ACCOUNTS:
            raise Invalid("the proof is not of an account")
        return Account.from_record(self.records(MAX_ACCOUNTS + number, head)[0])

    def currency(self, number: int, head: LedgerHead) -> CurrencyStatus | None:
        """The currency with that supply account; None if it is proved that there is none."""
        if not 0 <= number - FIRST_SUPPLY_ACCOUNT < MAX_CURRENCIES:
            raise Invalid("the proof is not of a currency")
        address = _FIRST_CURRENCY + number - FIRST_SUPPLY_ACCOUNT
        return CurrencyStatus.from_record(self.records(address, head)[0])

    def records(self, address: int, head: LedgerHead) -> list[bytes]:
        """The verified records from that address to the end of the leaf."""
        if len(self.path) != _STATE_DEPTH:
            raise Invalid("the proof has the wrong number of hashes")
        index, nth = divmod(address, _RECORDS_PER_LEAF)
        node = hash_as("state leaf", self.leaf)
        for level, sibling in enumerate(self.path):
            node = _state_node(sibling + node if index >> level & 1 else node + sibling)
        if node != head.state_root:
            raise Invalid("the proof does not lead to the certified state root")
        starts = range(nth * _RECORD_BYTES, len(self.leaf), _RECORD_BYTES)
        return [self.leaf[at : at + _RECORD_BYTES] for at in starts]


@dataclass(frozen=True)
class RecordsProof:
    """The whole leaves that hold some records, and the siblings above the first and the last of them."""

    records: tuple[Hash, ...]
    first_path: tuple[Hash, ...]
    last_path: tuple[Hash, ...]
    commit_proof: CommitProof

    def verify(self, addresses: range, head: LedgerHead) -> bytes:
        """The bytes of just those records."""
        first, skipped = divmod(addresses.start, _RECORDS_PER_LEAF)
        starts = range(0, skipped + len(addresses), _RECORDS_PER_LEAF)
        due = len(starts) * _RECORDS_PER_LEAF, _STATE_DEPTH, _STATE_DEPTH
        if (len(self.records), len(self.first_path), len(self.last_path)) != due:
            raise Invalid("the proof has the wrong number of records or hashes")
        level = [hash_as("state leaf", b"".join(self.records[at : at + _RECORDS_PER_LEAF])) for at in starts]
        for height, (before, after) in enumerate(zip(self.first_path, self.last_path, strict=True)):
            if first >> height & 1:
                level.insert(0, before)
            if len(level) % 2:
                level.append(after)
            level = [_state_node(left + right) for left, right in zip(level[::2], level[1::2], strict=True)]
        if level != [head.state_root]:
            raise Invalid("the proof does not lead to the certified state root")
        return b"".join(self.records[skipped : skipped + len(addresses)])


@dataclass(frozen=True)
class Receipt:
    """An entry and the proof that it is final. The ledger may still have refused it: see `entry.outcome`."""

    entry: Entry
    proof: RangeProof
    commit_proof: CommitProof


@dataclass(frozen=True)
class LogPage:
    entries: tuple[Entry, ...]
    proof: RangeProof
    commit_proof: CommitProof


@dataclass(frozen=True)
class Balance:
    proof: LeafProof
    commit_proof: CommitProof
