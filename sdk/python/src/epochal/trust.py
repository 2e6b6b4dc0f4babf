"""The light client, which starts from a checkpoint given out of band, and only moves forward."""

import contextlib
import os
import tempfile
import threading
import time
from dataclasses import dataclass
from pathlib import Path

from .certificates import CertifiedCheckpoint, Checkpoint, Committee, LedgerHead, Qc
from .codec import decode, encode, require
from .domains import hash_as
from .errors import EpochalError, Invalid
from .proofs import CommitProof, Receipt

_MAGIC = b"epochal trust 1\n"
_REMEMBERED_QCS = 512
_RENEW = "get the digest of a recent checkpoint from a source that you trust, and start from that"


class TrustError(EpochalError):
    """Why `LightClient` would not accept something."""


class Behind(TrustError):
    def __init__(self, needs: int) -> None:
        super().__init__(f"it rests on the checkpoint of epoch {needs}; fetch the checkpoints up to that")
        self.needs = needs


class Retired(TrustError):
    """It is certified by a committee that has retired. Ask for it again under a later commit proof."""


class Overruled(TrustError):
    """It contradicts the pinned checkpoint."""


class Diverges(TrustError):
    """It follows a checkpoint other than ours. Fetch its ancestors to find the fork."""


class Expired(TrustError):
    """The latest checkpoint is older than the trusting period. Every call fails until trust is renewed."""


class Conflict(TrustError):
    """One committee certified two checkpoints. Every call fails until trust is renewed."""

    def __init__(self, ours: CertifiedCheckpoint, rival: CertifiedCheckpoint) -> None:
        epoch = rival.checkpoint.epoch
        super().__init__(f"two checkpoints of epoch {epoch} are certified; keep the evidence, {_RENEW}")
        self.ours, self.rival = ours, rival


@dataclass(frozen=True)
class _Saved:
    pinned: Checkpoint
    heard: tuple[CertifiedCheckpoint, ...]


class LightClient:
    """Clients and threads may share one. `now` is in microseconds since 1970, and defaults to the clock."""

    def __init__(self, pinned: Checkpoint) -> None:
        self.pinned = pinned
        self._heard: list[CertifiedCheckpoint] = []
        self._committee = Committee(pinned)
        self._conflict: tuple[CertifiedCheckpoint, CertifiedCheckpoint] | None = None
        self._verified: set[Qc] = set()
        self._lock = threading.RLock()

    @property
    def network(self) -> bytes:
        """What requests are signed for."""
        return self.pinned.network

    @property
    def latest(self) -> Checkpoint:
        return self._heard[-1].checkpoint if self._heard else self.pinned

    def check(self, now: int | None = None) -> None:
        """Raises once trust has expired or has met a conflict."""
        if self._conflict:
            raise Conflict(*self._conflict)
        latest, now = self.latest, time.time_ns() // 1000 if now is None else now
        if now > latest.ledger_head.time + latest.trusting_seconds * 1_000_000:
            raise Expired(f"the checkpoint of epoch {latest.epoch} is past its trusting period; {_RENEW}")

    def update(self, certified: CertifiedCheckpoint, now: int | None = None) -> bool:
        """Moves on to this checkpoint if it is the next, and returns whether it did."""
        with self._lock:
            self.check(now)
            checkpoint, epoch = certified.checkpoint, certified.checkpoint.epoch
            if epoch < self.pinned.epoch or checkpoint == self._held(epoch):
                return False
            overruled = Overruled(f"it contradicts the pinned checkpoint, of epoch {self.pinned.epoch}")
            if epoch == self.pinned.epoch:
                raise overruled
            parent = self._held(epoch - 1)
            if parent is None:
                raise Behind(epoch - 1)
            if checkpoint.previous == hash_as("recovery link", parent.digest):
                raise Invalid(f"no committee signed it; if the network has been recovered, {_RENEW}")
            if checkpoint.previous != parent.digest:
                raise overruled if parent is self.pinned else Diverges("it follows another checkpoint")
            if parent is not self.latest:
                Committee(parent).verify_checkpoint(certified)
                self._conflict = self._heard[epoch - self.pinned.epoch - 1], certified
                raise Conflict(*self._conflict)
            self._committee.verify_checkpoint(certified)
            self._committee = Committee(checkpoint)
            self._heard.append(certified)
            return True

    def verify_commit(self, commit_proof: CommitProof, now: int | None = None) -> LedgerHead:
        """The ledger head that a commit proof makes final."""
        with self._lock:
            self.check(now)
            if isinstance(commit_proof, LedgerHead):
                head, needs = commit_proof, commit_proof.epoch
            elif commit_proof.vote_data.commits is None:
                raise Invalid("the certificate commits nothing")
            else:
                head = commit_proof.vote_data.commits.ledger_head
                needs = head.epoch - 1

            if needs > self.latest.epoch:
                raise Behind(needs)
            if head == self.latest.ledger_head:
                return head
            if needs < self.latest.epoch:
                raise Retired(f"the committee of epoch {head.epoch} has retired; ask for a later proof")
            if isinstance(commit_proof, LedgerHead):
                raise Invalid("the checkpoint has another ledger head")
            if commit_proof not in self._verified:
                self._committee.verify_qc(commit_proof)
                if len(self._verified) == _REMEMBERED_QCS:
                    self._verified.clear()
                self._verified.add(commit_proof)
            return head

    def verify(self, receipt: Receipt, now: int | None = None) -> LedgerHead:
        """Checks a receipt offline, and returns the ledger head that it is proved under."""
        head = self.verify_commit(receipt.commit_proof, now)
        receipt.proof.verify([receipt.entry], head)
        return head

    def save(self, path: str | os.PathLike[str]) -> None:
        """Replaces the file in one step. It keeps a conflict too, and `epochal` can read it."""
        with self._lock, tempfile.NamedTemporaryFile(dir=Path(path).parent, delete=False) as file:
            rival = self._conflict[1:] if self._conflict else ()
            file.write(_MAGIC + encode(_Saved(self.pinned, (*self._heard, *rival))))
            file.flush()
            os.fsync(file.fileno())
            os.replace(file.name, path)

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> "LightClient":
        """Verifies every signature again. Expiry and a conflict show when the light client is used."""
        data = Path(path).read_bytes()
        require(data.startswith(_MAGIC), f"{path} is not a trust file")
        saved = decode(_Saved, data.removeprefix(_MAGIC))
        light_client = cls(saved.pinned)
        with contextlib.suppress(Conflict):
            for certified in saved.heard:
                # Each was accepted before the one before it expired.
                light_client.update(certified, now=0)
        return light_client

    def _held(self, epoch: int) -> Checkpoint | None:
        nth = epoch - self.pinned.epoch
        if not 0 <= nth <= len(self._heard):
            return None
        return self._heard[nth - 1].checkpoint if nth else self.pinned
