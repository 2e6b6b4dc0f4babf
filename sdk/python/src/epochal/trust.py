"""The light client, which starts from a checkpoint given out of band, and only moves forward."""

import os

from . import _native, native
from .certificates import CertifiedCheckpoint, Checkpoint, LedgerHead
from .codec import U64, Hash, decode, encode
from .errors import Behind, Conflict, Diverges, Expired, Overruled, Retired, TrustError
from .messages import Make, Method, TrustMethod, path_of
from .proofs import CommitProof, Receipt

__all__ = ["Behind", "Conflict", "Diverges", "Expired", "LightClient", "Overruled", "Retired", "TrustError"]


class LightClient:
    """Threads may share one. `now` is in microseconds since 1970, and defaults to the clock."""

    def __init__(self, pinned: Checkpoint) -> None:
        self._object, self._network = native.make(Make.TRUST, encode(pinned)), pinned.network

    @classmethod
    def _of(cls, trust: _native.Object) -> "LightClient":
        light_client = cls.__new__(cls)
        light_client._object = trust
        light_client._network = light_client.pinned.network
        return light_client

    @classmethod
    def load(cls, path: str | os.PathLike[str], digest: bytes | None = None) -> "LightClient":
        """Verifies every signature again. Expiry and a conflict show when the light client is used.

        A digest that is new to the file is pinned if the file holds its checkpoint, and otherwise refused.
        """
        return cls._of(native.make(Make.SAVED_TRUST, path_of(path), encode(digest, Hash | None)))

    @property
    def network(self) -> bytes:
        """What requests are signed for."""
        return self._network

    @property
    def pinned(self) -> Checkpoint:
        """The checkpoint that is trusted without signatures."""
        return decode(Checkpoint, self._call(TrustMethod.PINNED))

    @property
    def latest(self) -> Checkpoint:
        return decode(Checkpoint, self._call(TrustMethod.LATEST))

    def held(self, epoch: int) -> Checkpoint | None:
        """The checkpoint that it holds for that epoch, if any."""
        held: Checkpoint | None = decode(Checkpoint | None, self._call(TrustMethod.HELD, encode(epoch, U64)))
        return held

    def check(self, now: int | None = None) -> None:
        """Raises once trust has expired or has met a conflict."""
        self._call(TrustMethod.CHECK, encode(now, U64 | None))

    def update(self, certified: CertifiedCheckpoint, now: int | None = None) -> bool:
        """Moves on to this checkpoint if it is the next, and returns whether it did."""
        asked = encode(certified) + encode(now, U64 | None)
        return decode(bool, self._call(TrustMethod.UPDATE, asked, may_block=True))

    def verify_commit(self, commit_proof: CommitProof, now: int | None = None) -> LedgerHead:
        """The ledger head that a commit proof makes final."""
        asked = encode(commit_proof, CommitProof) + encode(now, U64 | None)
        return decode(LedgerHead, self._call(TrustMethod.VERIFY_COMMIT, asked, may_block=True))

    def verify(self, receipt: Receipt, now: int | None = None) -> LedgerHead:
        """Checks a receipt offline, and returns the ledger head that it is proved under."""
        head = self.verify_commit(receipt.commit_proof, now)
        receipt.proof.verify([receipt.entry], head)
        return head

    def save(self, path: str | os.PathLike[str]) -> None:
        """Replaces the trust in the file, in one step. It keeps a conflict, and `epochal` can read it.

        It is a renewal: every program with that file fails its calls until it holds this latest checkpoint.
        """
        self._call(TrustMethod.SAVE, path_of(path), may_block=True)

    def merge(self, path: str | os.PathLike[str]) -> None:
        """Saves to a file that others share. Unless it is a client's, it takes in what they have saved."""
        self._call(TrustMethod.MERGE, path_of(path), may_block=True)

    def _call(self, *method: bytes, may_block: bool = False) -> bytes:
        return native.call(self._object, Method.TRUST, *method, may_block=may_block)
