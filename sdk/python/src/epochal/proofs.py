"""What a node answers: a claim, a proof of it under a ledger head, and a commit proof of that head."""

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
        first = entries[0].position - 1 if entries else -1
        end = first + len(entries)
        if first < 0 or end > head.position:
            raise Invalid("the entries are not within the certified log")
        left, right = list(_cover(0, first)), list(_cover(end, head.position))
        if (len(left), len(right)) != (len(self.before), len(self.after)):
            raise Invalid("the proof has the wrong number of hashes")

        stack: list[tuple[int, bytes]] = []
        hashes = [*self.before, *(entry.hash for entry in entries), *self.after]
        for size, node in zip(left + [1] * len(entries) + right, hashes, strict=True):
            while stack and stack[-1][0] == size:
                size, node = 2 * size, hash_as("log node", stack.pop()[1] + node)
            stack.append((size, node))
        root = stack.pop()[1]
        for _, peak in reversed(stack):
            root = hash_as("log node", peak + root)
        if root != head.log_root:
            raise Invalid("the proof does not lead to the certified log root")


def _cover(start: int, end: int) -> Iterator[int]:
    """The sizes of the fewest perfect subtrees over these leaves, from the left."""
    while start < end:
        fits = 1 << (end - start).bit_length() - 1
        size = min(start & -start, fits) if start else fits
        yield size
        start += size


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
            node = hash_as("state node", sibling + node if index >> level & 1 else node + sibling)
        if node != head.state_root:
            raise Invalid("the proof does not lead to the certified state root")
        return [self.leaf[at * _RECORD_BYTES :][:_RECORD_BYTES] for at in range(nth, _RECORDS_PER_LEAF)]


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
