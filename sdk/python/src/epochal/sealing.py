"""Seals a payment's details to the two banks and the overseer, and opens them. See `docs/formats.md`."""

import hashlib
import secrets

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305
from pyhpke import AEADId, CipherSuite, KDFId, KEMId, PyHPKEError

from .codec import encode, require
from .directory import Directory
from .domains import hash_as
from .errors import SealError
from .operations import MAX_DETAILS_BYTES, Detailed, Details, Operation, Recipient, Sealed, SettleNet
from .request import Request, SecretKey, Sender

_SUITE = CipherSuite.new(KEMId.DHKEM_X25519_HKDF_SHA256, KDFId.HKDF_SHA256, AEADId.CHACHA20_POLY1305)
_PURPOSE = b"epochal/details"
_NONCE = bytes(12)
"""Each content key encrypts one text."""


def seal(
    network: bytes,
    sender: Sender,
    operation: Operation,
    text: bytes,
    directory: Directory,
    banks: tuple[int, int],
    reason: str | None = None,
) -> Detailed:
    """Adds the reason and the sealed text to an operation that `sender` is to sign.

    `banks` are the members of its two accounts. A directory may be kept. If it has gone out of date, the
    ledger refuses the request as `WRONG_RECIPIENTS`, though the old keys can still read it in the log.
    """
    require(len(text) <= MAX_DETAILS_BYTES, f"details take up to {MAX_DETAILS_BYTES} bytes, not {len(text)}")
    keys = {directory.overseer.encryption_key} if directory.overseer else set()
    for bank in banks:
        if not (0 <= bank < len(directory.members) and directory.members[bank].encryption_keys):
            raise SealError(
                f"member {bank} has listed no encryption key; "
                "its operator lists one with `epochal member set-encryption-key`"
            )
        keys.add(directory.members[bank].encryption_keys[0])
    content_key, binding = secrets.token_bytes(32), _binding(network, sender, reason, operation)
    recipients = tuple(_wrap(content_key, key, binding) for key in sorted(keys))
    ciphertext = ChaCha20Poly1305(content_key).encrypt(_NONCE, text, binding)
    sealed = Sealed(recipients, hash_as("content key", content_key), ciphertext)
    # It is no field, so it is neither encoded nor compared, but a copy or a pickle keeps it.
    vars(sealed)["text_digest"] = hashlib.sha512(text).digest()[:32]
    return Detailed(Details(reason, sealed), operation)


def text_digest(sealed: Sealed) -> bytes | None:
    """An outbox tells by this whether two seals hold the same. One that was decoded has none."""
    return vars(sealed).get("text_digest")


class DecryptionKey:
    """The secret half of an encryption key. Keep each for as long as what was sealed to it must be read."""

    def __init__(self, key: SecretKey) -> None:
        """Derives it from what `read_key_file` finds in a file of `epochal keygen --encryption`."""
        pair = _SUITE.kem.derive_key_pair(key._seed)
        self._secret = pair.private_key
        self.public: bytes = pair.public_key.to_public_bytes()
        """The half that the directory lists."""

    def open(self, network: bytes, request: Request) -> bytes:
        """The text that is sealed in a request. Take that from a verified entry: this checks no signature."""
        if isinstance(request.operation, SettleNet):
            raise SealError("a netted payment's details are in the request that queued it; use `request_of`")
        if not (request.details and (sealed := request.details.sealed)):
            raise SealError("the request has no sealed details")
        own = next((each for each in sealed.recipients if each.key == self.public), None)
        if own is None:
            raise SealError(
                "the details are not sealed to this key; try the one that was listed when they were sent"
            )
        binding = _binding(network, request.sender, request.details.reason, request.operation)
        try:
            context = _SUITE.create_recipient_context(own.encapsulated, self._secret, _PURPOSE)
            content_key = context.open(own.wrapped, binding)
            if hash_as("content key", content_key) == sealed.commitment:
                return ChaCha20Poly1305(content_key).decrypt(_NONCE, sealed.ciphertext, binding)
        except (PyHPKEError, InvalidTag, ValueError):
            pass
        raise SealError(
            "the details do not open, so their sender sealed them wrongly or copied them from another payment"
        )


def _binding(network: bytes, sender: Sender, reason: str | None, operation: Operation) -> bytes:
    """It leaves out the sequence, so that a request which lost its own can be signed again."""
    return network + encode(sender) + encode(reason, str | None) + encode(operation, Operation)


def _wrap(content_key: bytes, key: bytes, binding: bytes) -> Recipient:
    try:
        encapsulated, context = _SUITE.create_sender_context(_SUITE.kem.deserialize_public_key(key), _PURPOSE)
    except ValueError:
        raise SealError(f"nothing can be sealed to the key {key.hex()}") from None
    return Recipient(key, encapsulated, context.seal(content_key, binding))
