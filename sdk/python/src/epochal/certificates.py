"""Committees, and what a quorum of one certifies."""

import functools
import itertools
from dataclasses import dataclass
from typing import Annotated

from py_arkworks_bls12381 import GT, G1Point, G2Point

from .codec import U32, U64, Hash, Key, encode, fixed
from .domains import frame, hash_as
from .errors import Invalid
from .operations import VotingKey

_MAX_SEATS = 1280
_TAG = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"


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

    @functools.cached_property
    def digest(self) -> bytes:
        return hash_as("checkpoint", encode(self))

    def recovers_from(self, parent: "Checkpoint") -> bool:
        """Whether this is a recovery checkpoint after that one. It is trusted only if given out of band."""
        return self.previous == hash_as("recovery link", parent.digest)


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


class Committee:
    """Those whom a checkpoint seats, ready to check signatures."""

    def __init__(self, seated_by: Checkpoint) -> None:
        self.network, self.epoch, self.seats = seated_by.network, seated_by.epoch + 1, seated_by.next
        self._seated_by, seats = seated_by.digest, self.seats
        if not (
            1 <= len(seats) <= _MAX_SEATS
            and all(a.member < b.member for a, b in itertools.pairwise(seats))
            and all(seat.stake > 0 for seat in seats)
            and len({seat.node_key for seat in seats}) == len(seats)
        ):
            raise Invalid("the checkpoint does not seat a proper committee")
        try:
            # The ledger checked that each key is in the group, along with its proof of possession.
            self._keys = [G2Point.from_compressed_bytes_unchecked(seat.voting_key.bls) for seat in seats]
        except ValueError:
            raise Invalid("a voting key is not a point") from None
        self.quorum = 2 * sum(seat.stake for seat in seats) // 3 + 1

    def verify_qc(self, qc: Qc) -> None:
        if qc.vote_data.epoch != self.epoch or qc.vote_data.view == 0:
            raise Invalid("the vote is not of a view in this committee's epoch")
        self._verify("vote", encode(qc.vote_data) + self._seated_by, qc.quorum)

    def verify_checkpoint(self, certified: CertifiedCheckpoint) -> None:
        checkpoint = certified.checkpoint
        if (checkpoint.network, checkpoint.epoch) != (self.network, self.epoch):
            raise Invalid("the checkpoint does not close this committee's epoch")
        self._verify("checkpoint", encode(checkpoint.epoch, U64) + checkpoint.digest, certified.quorum)

    def _verify(self, purpose: str, message: bytes, quorum: QuorumSignature) -> None:
        count = len(self.seats)
        bits = int.from_bytes(quorum.signers, "little")
        if len(quorum.signers) != (count + 7) // 8 or bits >> count:
            raise Invalid("it names a signer that has no seat")
        signers = [index for index in range(count) if bits >> index & 1]
        if sum(self.seats[index].stake for index in signers) < self.quorum:
            raise Invalid("its signers hold less than a quorum of the stake")
        try:
            signature = G1Point.from_compressed_bytes(quorum.signature)
        except ValueError:
            raise Invalid("the signature is not a point of the group") from None
        key = sum((self._keys[index] for index in signers), G2Point.identity())
        hashed = G1Point.hash_to_curve(frame(self.network, purpose, message), _TAG)
        if key == G2Point.identity() or not GT.pairing_check([signature, hashed], [-G2Point(), key]):
            raise Invalid("the signature does not verify")
