"""What a node answers: a claim, a proof of it under a ledger head, and a commit proof of that head."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

from .certificates import LedgerHead, Qc
from .codec import BYTES, U64, Hash, decode, encode
from .entry import Entry
from .messages import Function
from .native import compute

CommitProof = Qc | LedgerHead
"""A commit certificate, or the ledger head of a checkpoint. `LightClient.verify_commit` judges it."""


@dataclass(frozen=True)
class RangeProof:
    before: tuple[Hash, ...]
    after: tuple[Hash, ...]

    def verify(self, entries: Sequence[Entry], head: LedgerHead) -> None:
        """An entry's hash covers its position, so this also proves that there are no gaps."""
        compute(Function.VERIFY_ENTRIES, encode(entries, list[Entry]), encode(self), encode(head))


class SharedProof:
    """The encoded page of the log that proves several receipts. It is split only if a proof is read."""

    def __init__(self, page: bytes) -> None:
        self._page = page
        self._split: tuple[CommitProof, int, list[bytes]] | None = None

    def of(self, position: int) -> tuple[RangeProof, CommitProof]:
        if self._split is None:
            split = compute(Function.PROOFS, BYTES.write(self._page))
            self._split = decode(tuple[CommitProof, U64, list[bytes]], split)
        commit_proof, first, proofs = self._split
        return decode(RangeProof, proofs[position - first]), commit_proof


@dataclass(frozen=True)
class Receipt:
    """An entry and the proof that it is final. The ledger may still have refused it: see `entry.outcome`."""

    entry: Entry
    proof: RangeProof
    commit_proof: CommitProof

    @classmethod
    def _of(cls, entry: Entry, shared: SharedProof) -> "Receipt":
        """Its two proofs are derived when they are first read."""
        receipt = cls.__new__(cls)
        fields = receipt.__dict__
        fields["entry"], fields["_shared"] = entry, shared
        return receipt

    if not TYPE_CHECKING:

        def __getattr__(self, name):
            fields = self.__dict__
            if name not in ("proof", "commit_proof") or "_shared" not in fields:
                raise AttributeError(f"'Receipt' object has no attribute {name!r}")
            fields["proof"], fields["commit_proof"] = fields["_shared"].of(self.entry.position)
            return fields[name]

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self.entry, self.proof, self.commit_proof)


@dataclass(frozen=True)
class LogPage:
    entries: tuple[Entry, ...]
    proof: RangeProof
    commit_proof: CommitProof
