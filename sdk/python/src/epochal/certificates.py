"""Committees, and what a quorum of one certifies."""

from dataclasses import dataclass
from typing import Annotated

from .codec import U32, U64, Hash, Key, encode, fixed
from .messages import Function
from .native import compute
from .operations import VotingKey


@dataclass(frozen=True)
class LedgerHead:
    """The whole ledger after some block. Its time is in microseconds since 1970."""

    epoch: U64
    position: U64
    time: U64
    log_root: Hash
    state_root: Hash
    effects_hash: Hash


@dataclass(frozen=True)
class Seat:
    member: U32
    stake: U64
    voting_key: VotingKey
    node_key: Key
    address: str


@dataclass(frozen=True)
class Checkpoint:
    """How one epoch ends, and who sits in the next. Genesis is the checkpoint of epoch 0."""

    network: Hash
    ledger_head: LedgerHead
    next: tuple[Seat, ...]
    next_version: U32
    trusting_seconds: U64
    previous: Hash

    @property
    def epoch(self) -> int:
        return self.ledger_head.epoch

    @property
    def digest(self) -> bytes:
        return compute(Function.CHECKPOINT_DIGEST, encode(self))


@dataclass(frozen=True)
class QuorumSignature:
    signers: bytes
    signature: Annotated[bytes, fixed(48)]


@dataclass(frozen=True)
class CertifiedCheckpoint:
    checkpoint: Checkpoint
    quorum: QuorumSignature


@dataclass(frozen=True)
class BlockRef:
    height: U64
    id: Hash


@dataclass(frozen=True)
class Commit:
    block: BlockRef
    ledger_head: LedgerHead


@dataclass(frozen=True)
class VoteData:
    epoch: U64
    view: U64
    block: BlockRef
    last: bool
    commits: Commit | None


@dataclass(frozen=True)
class Qc:
    vote_data: VoteData
    quorum: QuorumSignature
