"""Which committee to believe. Trust starts from a checkpoint given out of band, and only moves forward."""

import contextlib
import os
import tempfile
import threading
import time
from dataclasses import dataclass
from pathlib import Path

from .certificates import CertifiedCheckpoint, Checkpoint, Committee, Qc, Statement
from .codec import decode, encode, require
from .domains import hash_as
from .errors import EpochalError, Invalid
from .proofs import Receipt, Seal

_MAGIC = b"epochal trust 1\n"
_REMEMBERED_SEALS = 512
_RENEW = "get the digest of a recent checkpoint from a source that you trust, and start from that"


class Distrust(EpochalError):
    """Why `Trust` would not accept something."""


class Behind(Distrust):
    def __init__(self, needs: int) -> None:
        super().__init__(f"it rests on the checkpoint of epoch {needs}; hear the checkpoints up to that")
        self.needs = needs


class Retired(Distrust):
    """It is sealed by a committee that has retired. Ask for it again under a later seal."""


class Overruled(Distrust):
    """It contradicts the pinned checkpoint."""


class Diverges(Distrust):
    """It follows a checkpoint other than ours. Hear its ancestors to find the fork."""


class Expired(Distrust):
    """The latest checkpoint is older than the trusting period. Every call fails until trust is renewed."""


class Conflict(Distrust):
    """One committee certified two checkpoints. Every call fails until trust is renewed."""

    def __init__(self, ours: CertifiedCheckpoint, rival: CertifiedCheckpoint) -> None:
        epoch = rival.checkpoint.epoch
        super().__init__(f"two checkpoints of epoch {epoch} are certified; keep the evidence, {_RENEW}")
        self.ours, self.rival = ours, rival


@dataclass(frozen=True)
class _Saved:
    pinned: Checkpoint
    heard: tuple[CertifiedCheckpoint, ...]


class Trust:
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
        if now > latest.statement.time + latest.trusting_seconds * 1_000_000:
            raise Expired(f"the checkpoint of epoch {latest.epoch} is past its trusting period; {_RENEW}")

    def hear(self, certified: CertifiedCheckpoint, now: int | None = None) -> bool:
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

    def open(self, seal: Seal, now: int | None = None) -> Statement:
        """The statement that a seal makes final."""
        with self._lock:
            self.check(now)
            if isinstance(seal, Statement):
                statement, needs = seal, seal.epoch
            elif seal.ballot.commits is None:
                raise Invalid("the certificate commits nothing")
            else:
                statement = seal.ballot.commits.statement
                needs = statement.epoch - 1

            if needs > self.latest.epoch:
                raise Behind(needs)
            if statement == self.latest.statement:
                return statement
            if needs < self.latest.epoch:
                raise Retired(f"the committee of epoch {statement.epoch} has retired; ask for a later seal")
            if isinstance(seal, Statement):
                raise Invalid("the checkpoint has another statement")
            if seal not in self._verified:
                self._committee.verify_qc(seal)
                if len(self._verified) == _REMEMBERED_SEALS:
                    self._verified.clear()
                self._verified.add(seal)
            return statement

    def verify(self, receipt: Receipt, now: int | None = None) -> Statement:
        """Checks a receipt offline, and returns the statement that it is proved under."""
        statement = self.open(receipt.seal, now)
        receipt.proof.verify([receipt.entry], statement)
        return statement

    def save(self, path: str | os.PathLike[str]) -> None:
        """Replaces the file in one step. It keeps a conflict too, and `epochal` can read it."""
        with self._lock, tempfile.NamedTemporaryFile(dir=Path(path).parent, delete=False) as file:
            rival = self._conflict[1:] if self._conflict else ()
            file.write(_MAGIC + encode(_Saved(self.pinned, (*self._heard, *rival))))
            file.flush()
            os.fsync(file.fileno())
            os.replace(file.name, path)

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> "Trust":
        """Verifies every signature again. Expiry and a conflict show when the trust is used."""
        data = Path(path).read_bytes()
        require(data.startswith(_MAGIC), f"{path} is not a trust file")
        saved = decode(_Saved, data.removeprefix(_MAGIC))
        trust = cls(saved.pinned)
        with contextlib.suppress(Conflict):
            for certified in saved.heard:
                # Each was heard before the one before it expired.
                trust.hear(certified, now=0)
        return trust

    def _held(self, epoch: int) -> Checkpoint | None:
        nth = epoch - self.pinned.epoch
        if not 0 <= nth <= len(self._heard):
            return None
        return self._heard[nth - 1].checkpoint if nth else self.pinned
