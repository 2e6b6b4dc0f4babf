"""The light client, which starts from a checkpoint given out of band, and only moves forward."""

import contextlib
import os
import tempfile
import threading
import time
from dataclasses import dataclass
from pathlib import Path

from .certificates import CertifiedCheckpoint, Checkpoint, Committee, LedgerHead, Qc
from .codec import U64, Hash, decode, encode, require
from .errors import Invalid, Malformed, Renewed
from .errors import TrustError as TrustError
from .fence import Fence, Renewal, record_beside, resolve
from .limits import DEADLINE
from .proofs import CommitProof, Receipt
from .record_lock import Turn

_MAGIC = b"epochal trust 1\n"
_REMEMBERED_QCS = 512
_MICROS = 1_000_000
_FILE_TURN = Turn()
_RENEW = "get the digest of a recent checkpoint from a source that you trust, and start from that"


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
class _Heard:
    at: U64
    certified: CertifiedCheckpoint


@dataclass(frozen=True)
class _Saved:
    pinned: Checkpoint
    renewed_at: U64
    heard: tuple[_Heard, ...]
    digests: tuple[Hash, ...]

    @classmethod
    def read(cls, path: Path) -> "_Saved":
        data = path.read_bytes()
        require(data.startswith(_MAGIC), f"{path} is not a trust file")
        return decode(cls, data.removeprefix(_MAGIC))

    def write(self, path: Path) -> None:
        _replace(path, _MAGIC + encode(self))


def _replace(path: Path, content: bytes) -> None:
    with tempfile.NamedTemporaryFile(dir=path.parent, delete=False) as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
        os.replace(file.name, path)
    folder = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(folder)
    finally:
        os.close(folder)


def _locked(path: Path, timeout: float = DEADLINE) -> contextlib.AbstractContextManager[None]:
    return _FILE_TURN.locking(path.with_name(path.name + ".lock"), timeout)


def _clock(now: int | None) -> int:
    return time.time_ns() // 1000 if now is None else now


class LightClient:
    """Clients and threads may share one. `now` is in microseconds since 1970, and defaults to the clock."""

    def __init__(self, pinned: Checkpoint) -> None:
        self.pinned = pinned
        self._renewed_at = 0
        # Those that it has started from or taken, which outlast their checkpoints.
        self._digests = {pinned.digest}
        self._heard: list[_Heard] = []
        self._committee = Committee(pinned)
        self._conflict: tuple[CertifiedCheckpoint, CertifiedCheckpoint] | None = None
        self._verified: set[Qc] = set()
        self.has_changed_history = False
        """Whether a renewal of its trust file has taken the place of a checkpoint that it held."""
        self._lock = threading.RLock()

    @property
    def network(self) -> bytes:
        """What requests are signed for."""
        return self.pinned.network

    @property
    def latest(self) -> Checkpoint:
        return self._heard[-1].certified.checkpoint if self._heard else self.pinned

    def check(self, now: int | None = None) -> None:
        """Raises once trust has expired or has met a conflict."""
        if self._conflict:
            raise Conflict(*self._conflict)
        latest = self.latest
        # A checkpoint that is dated ahead must not keep trust alive while nobody is looking.
        if self._heard:
            start = min(latest.ledger_head.time, self._heard[-1].at)
        else:
            start = max(latest.ledger_head.time, self._renewed_at)
        if _clock(now) > start + latest.trusting_seconds * _MICROS:
            raise Expired(f"the checkpoint of epoch {latest.epoch} is past its trusting period; {_RENEW}")

    def update(self, certified: CertifiedCheckpoint, now: int | None = None) -> bool:
        """Moves on to this checkpoint if it is the next, and returns whether it did."""
        with self._lock:
            now = _clock(now)
            self.check(now)
            # Of the periods that are stated the longest counts, so a forger cannot shorten it.
            held = [self.pinned, *(heard.certified.checkpoint for heard in self._heard)]
            period = max(checkpoint.trusting_seconds for checkpoint in held) * _MICROS
            self._pin(self.pinned.epoch + sum(now > heard.at + period for heard in self._heard))
            return self._take(certified, now)

    def _pin(self, epoch: int) -> None:
        """Pins a checkpoint that was heard, which also settles a conflict at or before it."""
        if (count := epoch - self.pinned.epoch) > 0:
            self.pinned, self._renewed_at = self._heard[count - 1].certified.checkpoint, 0
            del self._heard[:count]
            if self._conflict and self._conflict[1].checkpoint.epoch <= epoch:
                self._conflict = None

    def _take(self, certified: CertifiedCheckpoint, now: int) -> bool:
        self.check(now=0)
        checkpoint, epoch = certified.checkpoint, certified.checkpoint.epoch
        if epoch < self.pinned.epoch or checkpoint == self.held(epoch):
            return False
        overruled = Overruled(f"it contradicts the pinned checkpoint, of epoch {self.pinned.epoch}")
        if epoch == self.pinned.epoch:
            raise overruled
        parent = self.held(epoch - 1)
        if parent is None:
            raise Behind(epoch - 1)
        if checkpoint.recovers_from(parent):
            raise Invalid(f"no committee signed it; if the network has been recovered, {_RENEW}")
        if checkpoint.previous != parent.digest:
            raise overruled if parent is self.pinned else Diverges("it follows another checkpoint")
        if parent is not self.latest:
            Committee(parent).verify_checkpoint(certified)
            self._conflict = self._heard[epoch - self.pinned.epoch - 1].certified, certified
            raise Conflict(*self._conflict)
        self._committee.verify_checkpoint(certified)
        self._committee = Committee(checkpoint)
        # A clock that is wrongly in the past must not make a checkpoint old.
        earliest = self._heard[-1].at if self._heard else self.pinned.ledger_head.time
        self._heard.append(_Heard(max(now, earliest), certified))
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
        """Replaces the trust in the file, in one step. It keeps a conflict, and `epochal` can read it.

        It is a renewal: every program with that file fails its calls until it holds this latest checkpoint.
        """
        path = resolve(path)
        with self._lock, _locked(path):
            with contextlib.suppress(FileNotFoundError, Invalid, Malformed):
                self._digests.update(_Saved.read(path).digests)
            self._saved().write(path)
            # A program that starts accepts the renewal that it finds, so it must then find this trust too.
            _replace(record_beside(path), bytes(Renewal.to(self)))

    def merge(
        self, path: str | os.PathLike[str], fence: Fence | None = None, timeout: float = DEADLINE
    ) -> None:
        """Saves to a file that others share, and takes in what they have saved: a renewal, or a conflict.

        A client gives its `fence`, and then nothing happens unless it has matched the latest renewal.
        """
        path = resolve(path)
        with self._lock, _locked(path, timeout):
            try:
                _ = fence and fence.check(self)
            except Renewed:
                return
            may_replace = fence is not None or not record_beside(path).exists()
            # A file that is missing or damaged has nothing to lose.
            with contextlib.suppress(FileNotFoundError, Invalid, Malformed):
                self._take_in(_Saved.read(path), may_replace)
            self._saved().write(path)

    @classmethod
    def load(cls, path: str | os.PathLike[str], digest: bytes | None = None) -> "LightClient":
        """Verifies every signature again. Expiry and a conflict show when the light client is used.

        A digest that is new to the file is pinned if the file holds its checkpoint, and otherwise refused.
        """
        path = resolve(path)
        saved = _Saved.read(path)
        if digest is None or digest in saved.digests:
            return cls._restore(saved)
        with _locked(path):
            light_client = cls._restore(_Saved.read(path))
            if digest not in light_client._digests:
                light_client._obey(digest)
                light_client._saved().write(path)
            return light_client

    def _obey(self, digest: bytes) -> None:
        held = [self.pinned, *(heard.certified.checkpoint for heard in self._heard)]
        given = next((checkpoint for checkpoint in held if checkpoint.digest == digest), None)
        if given is None:
            raise TrustError(
                f"the trust file holds no checkpoint with the digest {digest.hex()}, and may follow another "
                "history; start from that digest with `epochal trust renew`, or move the file aside"
            )
        self._pin(given.epoch)
        self._digests.add(digest)

    @classmethod
    def _restore(cls, saved: _Saved) -> "LightClient":
        light_client = cls(saved.pinned)
        light_client._renewed_at, light_client._digests = saved.renewed_at, set(saved.digests)
        with contextlib.suppress(Conflict):
            for heard in saved.heard:
                light_client._take(heard.certified, heard.at)
        return light_client

    def _saved(self) -> _Saved:
        rival = [_Heard(0, self._conflict[1])] if self._conflict else []
        return _Saved(self.pinned, self._renewed_at, (*self._heard, *rival), tuple(sorted(self._digests)))

    def _take_in(self, saved: _Saved, may_replace: bool) -> None:
        """Trust that has expired in the file gives way to later trust here, if this `may_replace` it."""
        theirs = [heard.certified.checkpoint for heard in saved.heard]
        if self.held(saved.pinned.epoch) == saved.pinned or self.pinned in theirs:
            self._digests.update(saved.digests)
            self._pin(saved.pinned.epoch)
            if self.pinned == saved.pinned:
                self._renewed_at = max(self._renewed_at, saved.renewed_at)
            with contextlib.suppress(TrustError):
                for heard in saved.heard:
                    self._take(heard.certified, heard.at)
            return
        # The file has been renewed from a digest, which outranks all that was heard here.
        renewed = self._restore(saved)
        try:
            renewed.check()
        except Expired:
            if may_replace and renewed.latest.epoch < self.pinned.epoch:
                self._digests.update(saved.digests)
                return
        except Conflict:
            pass
        if common := renewed.held(min(self.latest.epoch, renewed.latest.epoch)):
            self.has_changed_history |= self.held(common.epoch) != common
        self.pinned, self._renewed_at, self._heard = renewed.pinned, renewed._renewed_at, renewed._heard
        self._committee, self._conflict, self._verified = renewed._committee, renewed._conflict, set()
        self._digests = renewed._digests

    def digest_of(self, epoch: int) -> bytes | None:
        """The digest of the checkpoint that it holds for that epoch, if any."""
        with self._lock:
            ours = self.held(epoch)
        return ours.digest if ours else None

    def contradicts(self, epoch: int, digest: bytes) -> bool:
        """Whether it holds a checkpoint of that epoch with another digest."""
        return self.digest_of(epoch) not in (None, digest)

    def held(self, epoch: int) -> Checkpoint | None:
        """The checkpoint that it holds for that epoch, if any."""
        nth = epoch - self.pinned.epoch
        if not 0 <= nth <= len(self._heard):
            return None
        return self._heard[nth - 1].certified.checkpoint if nth else self.pinned
