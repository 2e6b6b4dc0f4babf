"""A signed request, and the key that signs it."""

import copy
import enum
import secrets
import threading
from dataclasses import dataclass
from os import PathLike
from typing import Annotated, Protocol

from nacl.exceptions import CryptoError
from nacl.signing import VerifyKey

from .codec import BYTES, U32, U64, Codec, Reader, decode, encode, require
from .domains import frame
from .ed25519 import ExpandedKey
from .errors import KeyUnusable, Malformed
from .operations import (
    UNTIL_DEADLINE,
    Approve,
    ClientOperation,
    Detailed,
    Fence,
    Hold,
    NodeOperation,
    Operation,
    OperatorOperation,
    RecoveryOperation,
    Transfer,
    Transfers,
    Void,
    bare,
)
from .text import read_text

_KEY_BYTES, _SIGNATURE_BYTES, _MAX_BYTES = 32, 64, 48 << 10
_FAR_DEADLINES = range(221_845_392_000_000_000, 253_370_764_800_000_000)
"""Those that stand for none: the years 9000 to 9998."""
NO_DEADLINE = _FAR_DEADLINES.start
"""The one that a request under an idempotency key has."""


class Role(enum.StrEnum):
    CLIENT = "client"
    OPERATOR = "operator"
    GOVERNOR = "governor"
    NODE = "node"
    RECOVERY = "recovery"


_MAY_ASK = {
    Role.CLIENT: Void | ClientOperation,
    Role.OPERATOR: Void | OperatorOperation,
    Role.GOVERNOR: Void | Approve,
    Role.NODE: NodeOperation,
    Role.RECOVERY: Void | RecoveryOperation,
}


@dataclass(frozen=True)
class Sender:
    role: Role
    number: U32

    @classmethod
    def client(cls, number: int) -> "Sender":
        return cls(Role.CLIENT, number)

    def __str__(self) -> str:
        return f"{self.role}:{self.number}"


# It has no tag: it is there if any bytes follow the field before it.
_TRAILING = Codec(
    lambda time: b"" if time is None else encode(time, U64),
    lambda reader: int.from_bytes(reader.take(8), "little") if reader.left else None,
)


@dataclass(frozen=True)
class _Body:
    sender: Sender
    sequence: U64
    operation: Operation
    deadline: Annotated[int | None, _TRAILING]
    nonce: Annotated[int | None, _TRAILING] = None
    tag_end: Annotated[int | None, _TRAILING] = None
    """With the nonce before it, the tag of an idempotency key."""


class Request:
    """A well-formed request. Store `bytes(request)` before sending it; `Request(those)` brings it back."""

    def __init__(self, data: bytes) -> None:
        self._data = _sized(bytes(data))
        self._take(decode(_Body, self._data[_KEY_BYTES:-_SIGNATURE_BYTES]))

    @classmethod
    def _of(cls, data: bytes, body: _Body) -> "Request":
        """For bytes that were just made of that body. They are decoded only if it could still change."""
        try:
            hash(body.operation)
        except TypeError:
            return cls(data)
        request = cls.__new__(cls)
        request._data = _sized(data)
        request._take(body)
        return request

    def _take(self, body: _Body) -> None:
        role = body.sender.role
        if not isinstance(body.operation, _MAY_ASK[role]):
            raise Malformed(f"no {role} may ask for this operation")
        if role == Role.NODE:
            require(body.sequence == 0, "a node's requests have sequence 0")
            require(body.deadline is None, "a node's requests have no deadline")
        if isinstance(body.operation, Fence):
            is_in_step = body.sequence % 2**17 == 0 and body.sequence < 2**52
            require(is_in_step, "a fence's sequence is a multiple of 2^17, below 2^52")
            require(body.tag_end is None, "a fence takes no idempotency key")
        if isinstance(hold := bare(body.operation), Hold) and hold.seconds == UNTIL_DEADLINE:
            require(body.deadline is not None, "a hold lasts 1 second or more, or else until a deadline")
        self.deadline = body.deadline
        """From this time on, in microseconds since 1970, the ledger can only refuse it, as `LATE`."""
        self.nonce = body.nonce
        self.tag = None if body.tag_end is None else self._data[-_SIGNATURE_BYTES - 16 : -_SIGNATURE_BYTES]
        """The hash of its idempotency key. The ledger executes only a sender's first request with each."""
        self.key = self._data[:_KEY_BYTES]
        self.sender, self.sequence, self.operation = body.sender, body.sequence, bare(body.operation)
        self.details = body.operation.details if isinstance(body.operation, Detailed) else None
        """The reason code and the sealed details, which `operation` leaves out."""

    def is_signed(self, network: bytes) -> bool:
        """Whether its signature holds for that network, under its own `key`."""
        message = frame(network, "request", self._data[_KEY_BYTES:-_SIGNATURE_BYTES])
        try:
            VerifyKey(self.key).verify(message, self._data[-_SIGNATURE_BYTES:])
        except CryptoError:
            return False
        return True

    def calls_off(self, other: "Request", time: int) -> bool:
        """Whether it is a void that calls the other request off by taking its sequence.

        A void with a tag is meant only for that key, and one that is late only asks about it.
        """
        is_meant = self.tag is None or (self.tag == other.tag and time < (self.deadline or 0))
        return is_meant and self.operation == Void() != other.operation

    def __bytes__(self) -> bytes:
        return self._data

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Request) and self._data == other._data

    def __hash__(self) -> int:
        return hash(self._data)

    def __repr__(self) -> str:
        return f"Request({self.sender}#{self.sequence}, {self.operation})"


def _sized(data: bytes) -> bytes:
    require(_KEY_BYTES + _SIGNATURE_BYTES <= len(data) <= _MAX_BYTES, "a request takes 96 to 49152 bytes")
    return data


def _read_request(reader: Reader) -> Request:
    data = BYTES.read(reader)
    return reader.known.get(data) or Request(data)


EncodedRequest = Annotated[Request, Codec(lambda request: BYTES.write(bytes(request)), _read_request)]


class SecretKey:
    """An Ed25519 secret key."""

    def __init__(self, seed: bytes) -> None:
        self._seed, self._key = seed, ExpandedKey.from_seed(seed)
        self.public = self._key.public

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
        hedged = copy.copy(self)
        hedged._key = self._key.hedged()
        return hedged

    def sign(
        self, network: bytes, sender: Sender, sequence: int, operation: Operation, deadline: int | None = None
    ) -> Request:
        """The same arguments give the same bytes. For a sequence that a node suggested, use a `Signer`."""
        return _sign(self, network, _Body(sender, sequence, operation, deadline))


class ExternalKey(Protocol):
    """An Ed25519 key whose secret this process cannot read, as in a hardware module or a signing service."""

    @property
    def public(self) -> bytes: ...

    def sign(self, message: bytes, /) -> bytes:
        """Signs exactly these bytes with plain Ed25519 (RFC 8032). It may block."""


SigningKey = SecretKey | ExternalKey


def _sign(key: SigningKey, network: bytes, body: _Body) -> Request:
    encoded = encode(body)
    message = frame(network, "request", encoded)
    if isinstance(key, SecretKey):
        return Request._of(key.public + encoded + key._key.sign(message), body)
    signature = key.sign(message)
    # A faulty signature can give away the secret, and one by another key would leave a gap in the sequences.
    try:
        VerifyKey(key.public).verify(message, signature)
    except CryptoError:
        raise KeyUnusable("the key's signature does not verify under its public key") from None
    return Request._of(key.public + encoded + signature, body)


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
    halves = [int.from_bytes(tag[at : at + 8], "little") for at in range(0, len(tag), 8)]
    deadline = NO_DEADLINE if deadline is None else deadline
    return _sign(key, network, _Body(sender, sequence, operation, deadline, *halves))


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
        self.sender, self.next_sequence = sender, next_sequence

    def sign(self, operation: Operation, deadline: int | None = None) -> Request:
        """An operation that no ledger could accept uses no sequence.

        From `deadline` on, in microseconds since 1970, the ledger can only refuse the request. It must still
        be submitted, since it has a sequence.
        """
        nonce = None
        if not self._hedged and deadline is None:
            deadline = secrets.choice(_FAR_DEADLINES)
        elif not self._hedged:
            nonce = secrets.randbits(64)
        with self._lock:
            body = _Body(self.sender, self.next_sequence, operation, deadline, nonce)
            request = _sign(self._hedged or self._key, self._network, body)
            self.next_sequence += 1
            return request

    def transfer(self, transfer: Transfer) -> Request:
        return self.sign(Transfers.of([transfer]))

    def void(self, sequence: int) -> Request:
        """Fills a gap, or races a request that is in doubt: the receipt shows which got the sequence."""
        return _sign(self._key, self._network, _Body(self.sender, sequence, Void(), None))
