"""Paying under your own idempotency key, so that a rerun after a crash pays once.

An outbox stores each signed request under its key before it is sent, and gives the same bytes whenever the
key is used again. `docs/formats.md` gives the files, which the command and the other SDKs share.
"""

import contextlib
import itertools
import os
import tempfile
from collections.abc import Iterable, Iterator
from os import PathLike
from pathlib import Path
from typing import Literal

from .codec import encode, require
from .errors import KeyReused, Malformed, OutcomeUnknown
from .limits import DEADLINE
from .operations import Detailed, Details, Operation, Void, bare
from .record_lock import Turn
from .request import Request, SecretKey, Sender, SigningKey, sign_tagged
from .sealing import text_digest
from .used import Place, Used, checked_line, reference_of, sound_lines, tag_of_key

MAX_KEY_BYTES = 100

_TURN = Turn()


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
        self.used, self.public_key = Used(self._folder / "used"), key.public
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

        One that takes the place of `lost` keeps its deadline. Unlike `submit_once`, this reads no log.
        """
        path, until = self._path_of(idempotency_key), until if lost is None else lost.deadline
        with self._locked(timeout):
            request = self._read(path, operation)
            if request is not None and request != lost:
                return request
            reserved = {each for each in self._numbers_in("reserved") if each >= used[0]}
            sequence = _first_free(reserved, used)
            request = self._sign(idempotency_key, sequence, operation, until)
            self._keep_digest(path, operation)
            # In the other order, a crash between the two would leave a gap that nothing fills.
            self._write(path, bytes(request))
            self._reserve({*reserved, sequence})
            return request

    def sign_void(self, idempotency_key: str, until: int | None, used: tuple[int, int]) -> Request:
        """A void with the key's tag, under a sequence that no stored request waits for."""
        return self._sign(idempotency_key, _first_free(self._numbers_in("reserved"), used), Void(), until)

    def adopt(self, idempotency_key: str, first: Request, timeout: float) -> None:
        """Stores the key's first request in place of the folder's own."""
        path = self._path_of(idempotency_key)
        with self._locked(timeout):
            own_details, digests = None, path.with_suffix(".details")
            with contextlib.suppress(Malformed):
                self._release(own := Request(_bytes_of(path) or b""))
                own_details = own.details
            # With no file of digests, another's sealed details would pass for an earlier release's.
            if first.details not in (None, own_details) and not os.path.lexists(digests):
                self._write(digests, b"")
            self._write(path, bytes(first))

    def holds(self, request: Request) -> bool:
        """Whether it is stored under some key. This reads the whole folder."""
        return any(_bytes_of(path) == bytes(request) for path in self._folder.glob("*.request"))

    def has_keys_nonce(self, request: Request) -> bool:
        """Only an external key signs a random nonce, and a key that this process can read is not one."""
        is_local = isinstance(self._key, SecretKey) and request.key == self.public_key
        return is_local and request.nonce is not None

    def recall(
        self,
        idempotency_key: str,
        operation: Operation,
        logged: Request,
        lost: Request | None,
        timeout: float,
    ) -> None:
        """Stores a request that the log has under the key, unless the folder's own may have an entry."""
        path = self._path_of(idempotency_key)
        with self._locked(timeout):
            own, is_same = self._read(path, operation), _is_same(logged, operation, path)
            live = None if own == lost else own
            if live and self.used.knows(live.sequence):
                return
            if Place.NONCE.tag_of(logged) != tag_of_key(idempotency_key):
                if is_same is False:
                    return
                raise in_doubt(
                    f"{logged} is the same payment, is not in the folder, and does not show its key; "
                    "only if your books show that it was another payment, "
                    f"{self._advice_to_skip(logged.sequence)}"
                )
            if live and is_same is False:
                raise in_doubt(
                    f"it was used for another operation, as {logged}, and this one was signed too; "
                    f"void sequence {live.sequence}, so that they cannot both settle"
                )
            if is_same is False:
                raise KeyReused(logged)
            if is_same is None and (own is None or own.details != logged.details):
                raise _unsure_of(logged)
            if live:
                self._release(live)
            self._write(path, bytes(logged))

    def twin(self, request: Request, tag: bytes) -> Request:
        """The same with this tag, under the present signing key. Only one of the two can settle."""
        operation = Detailed(request.details, request.operation) if request.details else request.operation
        sequence = request.sequence
        return sign_tagged(self._key, self._network, self.sender, sequence, operation, request.deadline, tag)

    def since(self) -> int:
        """The first sequence at which the log is searched for keys."""
        return min(self._numbers_in("since"), default=0)

    def known(self) -> int:
        """The sequence below which an earlier release's folder has all of its own requests."""
        return min(self._numbers_in("known"), default=0)

    def began(self, end: int, timeout: float) -> int:
        """The sequence from which this folder's requests have tags. The first call makes it `end`.

        A folder that has requests by then is an earlier release's, and knows its keys as far as its last
        signing. Its lowest reservation is the floor of that moment, so even a backup doubts what followed.
        """
        with self._locked(timeout):
            if began := self._numbers_in("began"):
                return min(began)
            reserved = self._numbers_in("reserved")
            if reserved and not self._numbers_in("known") and any(self._folder.glob("*.request")):
                self._write(self._folder / "known", b"%d\n" % min(reserved))
            self._write(self._folder / "began", b"%d\n" % end)
            return end

    def ended(self) -> int | None:
        """Where the search for keys ends, once the folder has seen that the ledger keeps them."""
        return min(self._numbers_in("ended"), default=None)

    def check_other_networks(self, idempotency_key: str) -> None:
        """An export carries no key that has no tag, so only the folder for the old network knows those."""
        own = self._path_of(idempotency_key)
        for folder in self._root.glob(f"*-{self.sender.role}-{self.sender.number}"):
            if (file := folder / own.name).exists() and folder.resolve() != self._folder:
                raise in_doubt(
                    f"{file} shows that it was used on another network, whose payments an export may have "
                    "brought here; only if that one was not, move that file away, "
                    "or its whole folder if the networks are unrelated"
                )

    def bound_search(self, bound: Literal["since", "ended"], sequence: int, timeout: float) -> None:
        with self._locked(timeout):
            self._write(self._folder / bound, b"%d\n" % sequence)

    def behind(self, why: str, unread: list[int]) -> OutcomeUnknown:
        """The error of a call that could not read every receipt."""
        advice = "".join(
            f"; if the receipt of sequence {each} is gone for good, {self._advice_to_skip(each)}"
            for each in unread
        )
        return in_doubt(
            f"the outbox has yet to read all that {self.sender} has sent; "
            f"try again with the same key, and it reads on ({why}){advice}"
        )

    def _advice_to_skip(self, sequence: int) -> str:
        since = self._folder / "since"
        return (
            f"write {sequence + 1} into {since}; after that, any key from up to there "
            "that the folder has lost, or that another folder has paid, can pay twice"
        )

    def _sign(self, idempotency_key: str, sequence: int, operation: Operation, until: int | None) -> Request:
        tag = tag_of_key(idempotency_key) if self.ended() is None else reference_of(idempotency_key)
        return sign_tagged(self._key, self._network, self.sender, sequence, operation, until, tag)

    def _release(self, request: Request) -> None:
        """Leaves its sequence to the next request, since it would otherwise stay a gap."""
        self._reserve(self._numbers_in("reserved") - {request.sequence})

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
        # Earlier releases kept no digests, and their keys must still give their receipts.
        if is_same is None and os.path.lexists(path.with_suffix(".details")):
            raise _unsure_of(request)
        # Its writer may have been killed before it synced the folder, and a power loss would forget the key.
        sync_folder(self._folder)
        return request

    def _keep_digest(self, path: Path, operation: Operation) -> None:
        """Earlier lines stay, since a crash may leave the earlier request in place."""
        if isinstance(operation, Detailed) and (sealed := operation.details.sealed):
            path, digest = path.with_suffix(".details"), text_digest(sealed)
            line = checked_line(f"{sealed.commitment.hex()} {digest.hex()}") if digest else b""
            self._write(path, (_bytes_of(path) or b"") + line)

    def _numbers_in(self, name: str) -> set[int]:
        try:
            return set(map(int, (_bytes_of(self._folder / name) or b"").split()))
        except ValueError as error:
            raise in_doubt(f"{self._folder / name} is damaged") from error

    def _reserve(self, sequences: Iterable[int]) -> None:
        self._write(self._folder / "reserved", "".join(f"{each}\n" for each in sorted(sequences)).encode())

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
    for commitment, kept in sound_lines(_bytes_of(path.with_suffix(".details")) or b""):
        if digest and commitment == had.sealed.commitment.hex():
            return kept == digest.hex()
    return None


def _unsure_of(request: Request) -> OutcomeUnknown:
    return in_doubt(
        f"it was used for this operation as {request.sender}#{request.sequence}, "
        "but the outbox cannot compare the sealed details; read that receipt"
    )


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
