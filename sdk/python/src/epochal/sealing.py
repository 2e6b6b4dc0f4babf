"""Seals a payment's details to the two banks and the overseer, and opens them.

See `docs/reference/formats.md`.
"""

from .codec import BYTES, U32, Hash, decode, encode
from .directory import Directory
from .errors import SealError
from .messages import Function
from .native import compute
from .operations import Detailed, Operation
from .request import Request, SecretKey, Sender

_SEAL = tuple[Hash, Sender, bytes, str | None, bytes, Directory, U32, U32]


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
    for bank in banks:
        if not 0 <= bank < len(directory.members):
            raise SealError(f"member {bank} has listed no encryption key, since there is no such member")
    # Only the two banks' listings count, and there may be hundreds of others.
    asked = network, sender, encode(operation, Operation), reason, text, directory._of_just(banks), *banks
    sealed, digest = decode(tuple[Operation, Hash | None], compute(Function.SEAL, encode(asked, _SEAL)))
    assert isinstance(sealed, Detailed)
    # It is no field, so it is neither encoded nor compared, but a copy or a pickle keeps it.
    vars(sealed.details.sealed)["text_digest"] = digest
    return sealed


def text_digest(operation: Operation) -> bytes | None:
    """An outbox tells by this whether two seals hold the same. One that was decoded has none."""
    sealed = operation.details.sealed if isinstance(operation, Detailed) else None
    return vars(sealed).get("text_digest") if sealed else None


class DecryptionKey:
    """The secret half of an encryption key. Keep each for as long as what was sealed to it must be read."""

    def __init__(self, key: SecretKey) -> None:
        """Derives it from what `read_key_file` finds in a file of `epochal keygen --encryption`."""
        self._seed = key._seed
        self.public = compute(Function.ENCRYPTION_KEY, self._seed)
        """The half that the directory lists."""

    def open(self, network: bytes, request: Request) -> bytes:
        """The text that is sealed in a request. Take that from a verified entry: this checks no signature."""
        return compute(Function.OPEN_DETAILS, self._seed, encode(network, Hash), BYTES.write(bytes(request)))
