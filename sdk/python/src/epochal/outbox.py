"""Paying under your own idempotency key, so that a rerun after a crash pays once.

An outbox stores each signed request under its key before it is sent, and gives the same bytes whenever the
key is used again. `docs/formats.md` gives the files, which the command and the other SDKs share.
"""

import contextlib
import hashlib
import itertools
import os
import tempfile
from collections.abc import Iterable, Iterator
from os import PathLike
from pathlib import Path

from .codec import encode, require
from .errors import KeyReused, Malformed, OutcomeUnknown
from .limits import DEADLINE
from .operations import Detailed, Details, Operation, Void, bare
from .record_lock import Turn
from .request import Request, Sender, SigningKey, sign_tagged
from .sealing import text_digest

MAX_KEY_BYTES = 100

_BARRIER = b"imported\n"
"""An import puts this first in `reserved`, so that releases which sign no tags cannot read that."""
_TURN = Turn()


def reference_of(idempotency_key: str) -> bytes:
    """A reference that follows from an idempotency key, so that a rerun builds the same operation."""
    return hashlib.sha512(idempotency_key.encode()).digest()[:16]


def in_doubt(why: str) -> OutcomeUnknown:
    return OutcomeUnknown(f"the idempotency key may have paid, so do not use a new one: {why}")


class Outbox:
    """One sender's stored requests, for `Client.submit_once`. Threads and processes may share the folder.

    Only the folder knows the requests that have no entry yet, so it should be as durable as your own records.
    A request's files may be deleted once its key will never be used again.
    """

    def __init__(self, folder: str | PathLike[str], network: bytes, key: SigningKey, sender: Sender) -> None:
        self._root = Path(folder).absolute()
        own = self._root / f"{network.hex()[:16]}-{sender.role}-{sender.number}"
        # This comes first, so that it fails on a link to a volume that is not mounted.
        own.mkdir(parents=True, exist_ok=True)
        self._folder, self._network, self._key, self.sender = own.resolve(), network, key, sender
        self.public_key = key.public
        for above in self._folder.parents[:2]:
            sync_folder(above)

    def stored(self, idempotency_key: str, operation: Operation, timeout: float = DEADLINE) -> Request | None:
        """The folder's request under that key, if any. Raises `KeyReused` if it is for another operation."""
        with self._locked(timeout):
            return self._read(self._path_of(idempotency_key), operation)

    def sign(
        self,
        idempotency_key: str,
        operation: Operation,
        until: int | None,
        used: tuple[int, int],
        lost: Request | None,
        timeout: float = DEADLINE,
    ) -> Request:
        """Signs and stores a request, unless one other than `lost` is stored. `used` is (floor, next).

        One that takes the place of `lost` keeps its deadline. This asks the ledger nothing, so send the
        request with `submit_once`, which waits until the ledger has all of the sender's keys.
        """
        path, until = self._path_of(idempotency_key), until if lost is None else lost.deadline
        with self._locked(timeout):
            request = self._read(path, operation)
            if request is not None and request != lost:
                return request
            if request is None:
                self._check_other_networks(path)
            reserved = {each for each in self._reserved() if each >= used[0]}
            sequence = _first_free(reserved, used)
            request = self._sign(idempotency_key, sequence, operation, until)
            self._keep_digest(path, operation)
            # In the other order, a crash between the two would leave a gap that nothing fills.
            self._write(path, bytes(request))
            self._reserve({*reserved, sequence})
            return request

    def sign_void(self, idempotency_key: str, until: int | None, used: tuple[int, int]) -> Request:
        """A void with the key's tag, under a sequence that no stored request waits for."""
        return self._sign(idempotency_key, _first_free(self._reserved(), used), Void(), until)

    def adopt(self, idempotency_key: str, first: Request, timeout: float) -> None:
        """Stores the key's first request in place of the folder's own."""
        path = self._path_of(idempotency_key)
        with self._locked(timeout):
            with contextlib.suppress(Malformed):
                # Its sequence is left to the next request, since it would otherwise stay a gap.
                self._reserve(self._reserved() - {Request(_bytes_of(path) or b"").sequence})
            self._write(path, bytes(first))

    def twin(self, idempotency_key: str, request: Request) -> Request:
        """The same with the key's tag, under the present signing key. Only one of the two can settle."""
        operation = Detailed(request.details, request.operation) if request.details else request.operation
        return self._sign(idempotency_key, request.sequence, operation, request.deadline)

    def is_ready(self) -> bool:
        """Whether the folder has seen that the ledger has all of the sender's keys."""
        return (self._folder / "ready").exists()

    def write_ready(self, timeout: float) -> None:
        """Records that it has."""
        with self._locked(timeout):
            self._write(self._folder / "ready", b"")

    def _check_other_networks(self, own: Path) -> None:
        """An export can lack the old network's last payments, which may have been settled by hand."""
        for folder in self._root.glob(f"*-{self.sender.role}-{self.sender.number}"):
            if (file := folder / own.name).exists() and folder.resolve() != self._folder:
                raise in_doubt(
                    f"{file} shows that it was used on another network, whose payments an export may have "
                    "brought here; only if that one was not, move that file away, "
                    "or its whole folder if the networks are unrelated"
                )

    def _sign(self, idempotency_key: str, sequence: int, operation: Operation, until: int | None) -> Request:
        tag = reference_of(idempotency_key)
        return sign_tagged(self._key, self._network, self.sender, sequence, operation, until, tag)

    def _read(self, path: Path, operation: Operation) -> Request | None:
        if (data := _bytes_of(path)) is None:
            return None
        try:
            request = Request(data)
            require(request.sender == self.sender and request.is_signed(self._network), "it is not as signed")
        except Malformed as error:
            raise in_doubt(f"{path} is damaged; put it back from a backup") from error
        is_same = _is_same(request, operation, path)
        if is_same is False:
            raise KeyReused(request)
        if is_same is None:
            raise _unsure_of(request)
        # Its writer may have been killed before it synced the folder, and a power loss would forget the key.
        sync_folder(self._folder)
        return request

    def _keep_digest(self, path: Path, operation: Operation) -> None:
        """Earlier lines stay, since a crash may leave the earlier request in place."""
        if isinstance(operation, Detailed) and (sealed := operation.details.sealed):
            path, digest = path.with_suffix(".details"), text_digest(sealed)
            line = _checked_line(f"{sealed.commitment.hex()} {digest.hex()}") if digest else b""
            self._write(path, (_bytes_of(path) or b"") + line)

    def _reserved(self) -> set[int]:
        try:
            return set(map(int, self._reserved_text().removeprefix(_BARRIER).split()))
        except ValueError as error:
            raise in_doubt(f"{self._folder / 'reserved'} is damaged") from error

    def _reserve(self, sequences: Iterable[int]) -> None:
        barrier = _BARRIER if self._reserved_text().startswith(_BARRIER) else b""
        self._write(self._folder / "reserved", barrier + b"".join(b"%d\n" % it for it in sorted(sequences)))

    def _reserved_text(self) -> bytes:
        return _bytes_of(self._folder / "reserved") or b""

    def _path_of(self, idempotency_key: str) -> Path:
        encoded = idempotency_key.encode()
        require(1 <= len(encoded) <= MAX_KEY_BYTES, "an idempotency key takes 1 to 100 bytes")
        return self._folder / f"{encoded.hex()}.request"

    @contextlib.contextmanager
    def _locked(self, timeout: float) -> Iterator[None]:
        try:
            with _TURN.locking(self._folder / "lock", timeout):
                yield
        except TimeoutError as error:
            raise in_doubt(f"cannot use {self._folder}: {error}") from error

    def _write(self, path: Path, data: bytes) -> None:
        with tempfile.NamedTemporaryFile(dir=self._folder, delete=False) as file:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())
        Path(file.name).replace(path)
        sync_folder(self._folder)


def _first_free(reserved: set[int], used: tuple[int, int]) -> int:
    candidates = itertools.chain(used[:1], itertools.count(max(used)))
    return next(each for each in candidates if each not in reserved)


def _is_same(request: Request, operation: Operation, path: Path) -> bool | None:
    """Whether the request asks for that operation. It is None if their sealed texts cannot be compared.

    No two seals are alike, and a sender may be unable to open its own. So each text's digest is kept beside
    the request's file, which is at `path`.
    """
    had = request.details or Details()
    asked = operation.details if isinstance(operation, Detailed) else Details()
    # The caller's may have a list where a decoded one has a tuple.
    if (
        encode(request.operation, Operation) != encode(bare(operation), Operation)
        or had.reason != asked.reason
    ):
        return False
    if had.sealed is None or asked.sealed is None:
        return had.sealed is asked.sealed
    if len(had.sealed.ciphertext) != len(asked.sealed.ciphertext):
        return False
    if encode(had.sealed) == encode(asked.sealed):
        return True
    digest = text_digest(asked.sealed)
    for commitment, kept in _sound_lines(_bytes_of(path.with_suffix(".details")) or b""):
        if digest and commitment == had.sealed.commitment.hex():
            return kept == digest.hex()
    return None


def _unsure_of(request: Request) -> OutcomeUnknown:
    return in_doubt(
        f"it was used for this operation as {request.sender}#{request.sequence}, "
        "but the outbox cannot compare the sealed details; read that receipt or, if there is none, "
        "call the key off with `epochal void --idempotency-key`"
    )


def _checked_line(text: str) -> bytes:
    """It ends in a checksum, so that damage costs only the lines that it touches."""
    return f"{text} {reference_of(text)[:4].hex()}\n".encode()


def _sound_lines(data: bytes) -> Iterator[list[str]]:
    """The words of each line that is sound."""
    for line in data.split(b"\n"):
        text = line.rpartition(b" ")[0].decode(errors="replace")
        if _checked_line(text) == line + b"\n":
            yield text.split()


def _bytes_of(path: Path) -> bytes | None:
    try:
        return path.read_bytes()
    except FileNotFoundError:  # `exists` takes other errors for this one too.
        return None


def sync_folder(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
