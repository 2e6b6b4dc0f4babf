"""Paying under your own idempotency key, so that a rerun after a crash pays once.

An outbox stores each signed request under its key before it is sent, and gives the same bytes whenever the
key is used again. `docs/formats.md` gives the files, which the command and the other SDKs share.
"""

import contextlib
import hashlib
import itertools
import os
import tempfile
from collections.abc import Iterator
from os import PathLike
from pathlib import Path

from .codec import require
from .errors import KeyReused
from .operations import Operation, bare
from .record_lock import Turn, lock_exclusively
from .request import Request, Sender, Signer, SigningKey

MAX_KEY_BYTES = 100

_TURN = Turn()


def reference_of(idempotency_key: str) -> bytes:
    """A reference that follows from an idempotency key, so that a rerun builds the same operation."""
    return hashlib.sha512(idempotency_key.encode()).digest()[:16]


class Outbox:
    """One sender's stored requests, for `Client.submit_once`. Threads and processes may share the folder.

    The folder is what remembers the keys, so it must be as durable as your own records. A request's file may
    be deleted once its key will never be used again.
    """

    def __init__(self, folder: str | PathLike[str], network: bytes, key: SigningKey, sender: Sender) -> None:
        self._folder = Path(folder).resolve() / f"{network.hex()[:16]}-{sender.role}-{sender.number}"
        self._network, self._key, self.sender = network, key, sender
        self._folder.mkdir(parents=True, exist_ok=True)
        for above in self._folder.parents[:2]:
            sync_folder(above)

    def stored(self, idempotency_key: str, operation: Operation) -> Request | None:
        """The request under that key, if any. Raises `KeyReused` if it is for another operation."""
        with self._locked():
            return self._read(idempotency_key, operation)

    def sign(
        self,
        idempotency_key: str,
        operation: Operation,
        until: int | None,
        used: tuple[int, int],
        lost: Request | None,
    ) -> Request:
        """Signs and stores a request, unless one other than `lost` is stored. `used` is (floor, next).

        One that takes the place of `lost` keeps its deadline.
        """
        until = until if lost is None else lost.deadline
        with self._locked():
            request = self._read(idempotency_key, operation)
            if request is not None and request != lost:
                return request
            path, floor = self._folder / "reserved", used[0]
            lines = path.read_text().split() if path.exists() else []
            reserved = {int(line) for line in lines if int(line) >= floor}
            candidates = itertools.chain([floor], itertools.count(max(used)))
            sequence = next(each for each in candidates if each not in reserved)
            request = Signer(self._network, self._key, self.sender, sequence).sign(operation, until)
            # In the other order, a crash between the two would leave a gap that nothing fills.
            self._write(self._path_of(idempotency_key), bytes(request))
            self._write(path, "".join(f"{each}\n" for each in sorted({*reserved, sequence})).encode())
            return request

    def _read(self, idempotency_key: str, operation: Operation) -> Request | None:
        try:
            request = Request(self._path_of(idempotency_key).read_bytes())
        except FileNotFoundError:  # `exists` takes other errors for this one too.
            return None
        if request.operation != bare(operation):
            raise KeyReused(f"the idempotency key was already used, for {request}; nothing was sent")
        # Its writer may have been killed before it synced the folder, and a power loss would forget the key.
        sync_folder(self._folder)
        return request

    def _path_of(self, idempotency_key: str) -> Path:
        encoded = idempotency_key.encode()
        require(1 <= len(encoded) <= MAX_KEY_BYTES, "an idempotency key takes 1 to 100 bytes")
        return self._folder / f"{encoded.hex()}.request"

    @contextlib.contextmanager
    def _locked(self) -> Iterator[None]:
        with _TURN, (self._folder / "lock").open("w") as lock:
            lock_exclusively(lock)
            yield

    def _write(self, path: Path, data: bytes) -> None:
        with tempfile.NamedTemporaryFile(dir=self._folder, delete=False) as file:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())
        Path(file.name).replace(path)
        sync_folder(self._folder)


def sync_folder(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
