"""A renewal of a trust file fences off every program that uses that file. See `docs/formats.md`."""

import functools
import os
import re
import secrets
import threading
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple

from .errors import OutcomeUnknown, Renewed

if TYPE_CHECKING:
    from .trust import LightClient

_RECORD = re.compile(rb"epochal renewal 1 ([0-9a-f]{64}) ([0-9a-f]{64}) ([0-9]+) ([0-9a-f]{64})\n")
_MAX_RECORD_BYTES = 400
"""More than any record has, so whatever follows one is noticed."""


class Renewal(NamedTuple):
    """The record of a trust file's latest renewal. Its id tells two renewals to one checkpoint apart."""

    id: str
    network: str
    epoch: int
    digest: str

    @classmethod
    def to(cls, trust: "LightClient") -> "Renewal":
        return cls(secrets.token_hex(32), trust.network.hex(), trust.latest.epoch, trust.latest.digest.hex())

    @classmethod
    def parse(cls, record: bytes) -> "Renewal":
        if not (fields := _RECORD.fullmatch(record)):
            raise ValueError("it is damaged or of a later version; run `epochal trust renew` again")
        return cls(fields[1].decode(), fields[2].decode(), int(fields[3]), fields[4].decode())

    def __bytes__(self) -> bytes:
        return f"epochal renewal 1 {self.id} {self.network} {self.epoch} {self.digest}\n".encode()


_parse = functools.lru_cache(maxsize=16)(Renewal.parse)


def resolve(trust_file: str | os.PathLike[str]) -> Path:
    """The trust file's own name. Its locks, position and renewal record are beside that, and not a link."""
    path = Path(trust_file).absolute()
    if path.is_file() and path.stat().st_nlink > 1:
        raise OSError(
            f"{path} has a hard link, which a renewal of trust would not reach; "
            "keep one name, and make the others symbolic links"
        )
    if not path.is_symlink():
        return path
    try:
        real = Path(os.path.realpath(path, strict=True))
    except OSError as error:
        raise OSError(f"cannot follow the link {path}: {error}") from error
    # The first release kept the position, and its notes, beside the link.
    old, new = path.with_suffix(".seen"), real.with_suffix(".seen")
    if old.parent.resolve() / old.name != new:
        for left in old.parent.iterdir():
            if left == old or left.name.startswith(f"{old.name}-"):
                raise OSError(
                    f"a position was kept beside the link {path}; stop its programs, and move {left} to "
                    f"{new}{left.name.removeprefix(old.name)}; if both exist, keep the one with the later "
                    "epoch, or else the higher position"
                )
    return real


def record_beside(trust_file: Path) -> Path:
    return trust_file.absolute().with_name(trust_file.name + ".renewal")


class BehindRenewal(Renewed):
    """The light client may yet reach the renewal's checkpoint."""


class Fence:
    """One program's standing with the renewals of one trust file. Make it before the trust is loaded."""

    def __init__(self, trust_file: Path) -> None:
        self.trust_file = resolve(trust_file)
        self._record, self._lock = str(record_beside(self.trust_file)), threading.Lock()
        try:
            self._at_start = self._read()
        except OutcomeUnknown:
            self._at_start = None  # It fails each check, and counts as new once it can be read.
        self._last_found = self._at_start
        """It still counts if its record is deleted."""
        self._matched: Renewal | None = None
        """Trust only moves forward, so a match outlasts the checkpoint that showed it."""

    def check(self, trust: "LightClient") -> int:
        """Raises unless the trust matches the latest renewal.

        An answer then counts if it was verified under the checkpoint of the epoch returned, or a later one.
        """
        if trust.has_changed_history:
            raise Renewed
        with self._lock:
            self._last_found = renewal = self._read() or self._last_found
        is_old = renewal == self._at_start
        if renewal is None or (is_old and renewal.network != trust.network.hex()):
            return 0
        if renewal != self._matched:
            if trust.latest.epoch < renewal.epoch:
                raise BehindRenewal
            ours = trust.digest_of(renewal.epoch)
            if not (is_old if ours is None else ours.hex() == renewal.digest):
                raise Renewed
            self._matched = renewal
        return renewal.epoch

    def _read(self) -> Renewal | None:
        try:
            # Each call reads it twice, and `open` takes twice as long.
            descriptor = os.open(self._record, os.O_RDONLY)
            try:
                return _parse(os.read(descriptor, _MAX_RECORD_BYTES))
            finally:
                os.close(descriptor)
        except FileNotFoundError:
            return None
        except (OSError, ValueError) as error:
            raise OutcomeUnknown(f"cannot read {self._record}: {error}") from error
