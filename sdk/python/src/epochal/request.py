"""A signed request, and the key that signs it."""

import enum
import struct
import threading
from dataclasses import dataclass
from os import PathLike
from typing import Annotated, Protocol

from . import native
from .codec import BYTES, REST, U32, U64, Codec, Hash, decode, encode, require
from .errors import Malformed
from .messages import Function, KeyMethod, Make, Method
from .operations import Detailed, Details, Operation, Transfer, Transfers, Void, bare
from .text import read_text

_KEY_BYTES, _SIGNATURE_BYTES = 32, 64
NO_DEADLINE = 221_845_392_000_000_000
"""The deadline that stands for none in a request under an idempotency key. It is in the year 9000."""
_SIGN_REQUEST = Method.KEY + KeyMethod.SIGN_REQUEST


class Role(enum.StrEnum):
    CLIENT = "client"
    OPERATOR = "operator"
    GOVERNOR = "governor"
    NODE = "node"
    RECOVERY = "recovery"


@dataclass(frozen=True)
class Sender:
    role: Role
    number: U32

    @classmethod
    def client(cls, number: int) -> "Sender":
        return cls(Role.CLIENT, number)

    def __str__(self) -> str:
        return f"{self.role}:{self.number}"


@dataclass(frozen=True)
class _Body:
    sender: Sender
    sequence: U64
    operation: Operation
    trailer: Annotated[bytes, REST]
    """The deadline, and then a nonce or tags. Each is there only if its bytes are."""


def _body_of(sender: Sender, sequence: int, operation: Operation, deadline: int | None) -> bytes:
    return encode(_Body(sender, sequence, operation, b"" if deadline is None else encode(deadline, U64)))


class Request:
    """A well-formed request. Store `bytes(request)` before sending it; `Request(those)` brings it back."""

    _decoded: _Body | None = None

    def __init__(self, data: bytes) -> None:
        self._data = bytes(data)
        native.compute(Function.CHECK_REQUEST, BYTES.write(self._data))

    @classmethod
    def _of(cls, data: bytes) -> "Request":
        """For bytes that are known to be well formed."""
        request = cls.__new__(cls)
        request._data = data
        return request

    @property
    def _body(self) -> _Body:
        if self._decoded is None:
            self._decoded = decode(_Body, self._data[_KEY_BYTES:-_SIGNATURE_BYTES])
        return self._decoded

    @property
    def key(self) -> bytes:
        return self._data[:_KEY_BYTES]

    @property
    def sender(self) -> Sender:
        return self._body.sender

    @property
    def sequence(self) -> int:
        return self._body.sequence

    @property
    def operation(self) -> Operation:
        return bare(self._body.operation)

    @property
    def details(self) -> Details | None:
        """The reason code and the sealed details, which `operation` leaves out."""
        operation = self._body.operation
        return operation.details if isinstance(operation, Detailed) else None

    @property
    def deadline(self) -> int | None:
        """From this time on, in microseconds since 1970, the ledger can only refuse it, as `LATE`."""
        return int.from_bytes(trailer[:8], "little") if (trailer := self._body.trailer) else None

    @property
    def nonce(self) -> int | None:
        return (
            int.from_bytes(trailer[8:16], "little")
            if len(trailer := self._body.trailer) in (16, 24)
            else None
        )

    @property
    def tag(self) -> bytes | None:
        """The hash of its idempotency key. The ledger executes only a sender's first request with each."""
        return trailer[8:] if len(trailer := self._body.trailer) == 24 else None

    def is_signed(self, network: bytes) -> bool:
        """Whether its signature holds for that network, under its own `key`."""
        return decode(
            bool, native.compute(Function.IS_SIGNED, encode(network, Hash), BYTES.write(self._data))
        )

    def __bytes__(self) -> bytes:
        return self._data

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Request) and self._data == other._data

    def __hash__(self) -> int:
        return hash(self._data)

    def __repr__(self) -> str:
        return f"Request({self.sender}#{self.sequence}, {self.operation})"


EncodedRequest = Annotated[
    Request, Codec(lambda request: BYTES.write(bytes(request)), lambda reader: Request(BYTES.read(reader)))
]


class SecretKey:
    """An Ed25519 secret key."""

    def __init__(self, seed: bytes) -> None:
        if len(seed) != 32:
            raise ValueError("an Ed25519 seed is 32 bytes")
        self.__setstate__((bytes(seed), False))

    def __getstate__(self) -> tuple[bytes, bool]:
        return self._seed, self._is_hedged

    def __setstate__(self, state: tuple[bytes, bool]) -> None:
        self._seed, self._is_hedged = state
        self._key = native.make(Make.SECRET_KEY, self._seed, encode(self._is_hedged))
        self.public = native.call(self._key, Method.KEY, KeyMethod.PUBLIC)

    @classmethod
    def read(cls, path: str | PathLike[str]) -> "SecretKey":
        """Reads a plain file that `epochal keygen` made. `open_key` opens every kind of key."""
        text = read_text(path)
        require("-----BEGIN" not in text, f"{path} is in PEM, so open it with `epochal.open_key`")
        try:
            return cls(bytes.fromhex(text))
        except ValueError:
            raise Malformed(f"{path} is not a key file, which holds 64 hexadecimal digits") from None

    def hedged(self) -> "SecretKey":
        """The same key, with fresh randomness in its signatures, so that they differ from all others."""
        hedged = object.__new__(type(self))
        hedged.__setstate__((self._seed, True))
        return hedged

    def sign(
        self, network: bytes, sender: Sender, sequence: int, operation: Operation, deadline: int | None = None
    ) -> Request:
        """The same arguments give the same bytes. For a sequence that a node suggested, use a `Signer`."""
        return _sign(self, network, _body_of(sender, sequence, operation, deadline))


class ExternalKey(Protocol):
    """An Ed25519 key whose secret this process cannot read, as in a hardware module or a signing service."""

    @property
    def public(self) -> bytes: ...

    def sign(self, message: bytes, /) -> bytes:
        """Signs exactly these bytes with plain Ed25519 (RFC 8032). It may block.

        The same bytes must always get the same signature. Log none, since an outbox uses one as a secret.
        """


SigningKey = SecretKey | ExternalKey


def _sign(key: SigningKey, network: bytes, body: bytes, *, randomised: bool = False) -> Request:
    """An external key's signature is verified, and its body may be `randomised` first."""
    network = encode(network, Hash)
    if isinstance(key, SecretKey):
        return Request._of(native.call(key._key, _SIGN_REQUEST, network, BYTES.write(body)))
    message = native.compute(Function.MESSAGE_TO_SIGN, network, BYTES.write(body), encode(randomised))
    parts = encode((key.public, message, key.sign(message)), tuple[bytes, bytes, bytes])
    return Request._of(native.compute(Function.ASSEMBLE, network, parts))


def sign_tagged(
    key: SigningKey,
    network: bytes,
    sender: Sender,
    sequence: int,
    operation: Operation,
    deadline: int | None,
    tag: bytes,
) -> Request:
    """Signs with the tag of an idempotency key. A request with no deadline gets a far one."""
    body = _body_of(sender, sequence, operation, NO_DEADLINE if deadline is None else deadline)
    return _sign(key, network, body + tag)


_LONE_TRANSFER = struct.Struct("<QBBIQQQ16s")
"""What follows the sender in the body of a request with one transfer and no deadline."""
_TRANSFERS_VARIANT = encode(Transfers.of([Transfer(0, 0, 0)]), Operation)[0]


class Signer:
    """Signs one sender's requests, each under the next sequence.

    There must be only one for a sender. Whatever it signs must be submitted or voided, since a gap ends up
    blocking the sender. `next_sequence` is one above the highest in your own store of requests or, if you
    keep none, what `Client.sequences` says.

    Its signatures are hedged, so no other signer makes the same bytes, even for the same operation and
    sequence. A receipt for those bytes is therefore never that of an earlier payment: if it was started at a
    sequence that is already used, `submit` raises `SequenceTaken`. So to resend a request, store its bytes;
    do not sign it again.

    An `ExternalKey` cannot be hedged, so the randomness goes into the request. One without a deadline gets a
    random one in the far future, and any other gets a nonce.
    """

    def __init__(self, network: bytes, key: SigningKey, sender: Sender, next_sequence: int) -> None:
        self._network, self._key, self._lock = network, key, threading.Lock()
        self._hedged = key.hedged() if isinstance(key, SecretKey) else None
        self._sender, self.next_sequence = sender, next_sequence
        size = len(encode(sender)) + _LONE_TRANSFER.size
        self._before_transfer = _SIGN_REQUEST + encode((network, size, sender), tuple[Hash, U32, Sender])

    @property
    def sender(self) -> Sender:
        return self._sender

    def sign(self, operation: Operation, deadline: int | None = None) -> Request:
        """An operation that no ledger could accept uses no sequence.

        From `deadline` on, in microseconds since 1970, the ledger can only refuse the request. It must still
        be submitted, since it has a sequence.
        """
        with self._lock:
            body = _body_of(self._sender, self.next_sequence, operation, deadline)
            request = _sign(self._hedged or self._key, self._network, body, randomised=True)
            self.next_sequence += 1
            return request

    def transfer(self, transfer: Transfer) -> Request:
        """As `sign` does with one transfer. A busy program signs little else, so it is packed at once."""
        payer, payee, amount, reference = transfer.payer, transfer.payee, transfer.amount, transfer.reference
        is_plain = type(payer) is type(payee) is type(amount) is int and type(reference) is bytes
        if self._hedged and is_plain and len(reference) == 16 and not (payer | payee | amount) >> 64:
            with self._lock:
                if type(sequence := self.next_sequence) is int and not sequence >> 64:
                    body = _LONE_TRANSFER.pack(
                        sequence, _TRANSFERS_VARIANT, 0, 1, payer, payee, amount, reference
                    )
                    data = native.call(self._hedged._key, self._before_transfer, body)
                    self.next_sequence = sequence + 1
                    return Request._of(data)
        return self.sign(Transfers.of([transfer]))

    def void(self, sequence: int) -> Request:
        """Fills a gap, or races a request that is in doubt: the receipt shows which got the sequence."""
        return _sign(self._key, self._network, _body_of(self._sender, sequence, Void(), None))
