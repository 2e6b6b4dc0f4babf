"""Paying under your own idempotency key, so that a rerun after a crash pays once.

An outbox stores each signed request under its key before it is sent, and gives the same bytes whenever the
key is used again. `docs/reference/client-files.md` gives the files, which the other SDKs share.
"""

from os import PathLike
from pathlib import Path

from .codec import U64, Hash, encode
from .messages import Function, Key, path_of
from .native import compute
from .request import SecretKey, Sender, SigningKey


def reference_of(idempotency_key: str) -> bytes:
    """A reference that follows from an idempotency key, so that a rerun builds the same operation."""
    return compute(Function.REFERENCE_OF, encode(idempotency_key))


class Outbox:
    """One sender's stored requests, for `Client.submit_once`. Threads and processes may share the folder.

    Only the folder knows the requests that have no entry yet, so it should be as durable as your own records.
    A request's files may be deleted once its key will never be used again.
    """

    def __init__(self, folder: str | PathLike[str], network: bytes, key: SigningKey, sender: Sender) -> None:
        self._root, self._network, self._key = Path(folder).absolute(), network, key
        self.sender, self.public_key = sender, key.public
        self._key_error: BaseException | None = None
        # A folder that cannot be used, such as a link to a volume that is not mounted, fails at once.
        (self._root / f"{network.hex()[:16]}-{sender.role}-{sender.number}").mkdir(
            parents=True, exist_ok=True
        )

    def _encode(self) -> bytes:
        """The client asks for an external key's signatures under the outbox's `id`."""
        if isinstance(self._key, SecretKey):
            key = Key.SEED + self._key._seed
        else:
            key = Key.HOST + encode((id(self), self.public_key), tuple[U64, Hash])
        return path_of(self._root) + encode(self._network, Hash) + encode(self.sender) + key

    def _sign(self, message: bytes) -> bytes:
        assert not isinstance(self._key, SecretKey)
        try:
            return self._key.sign(message)
        except BaseException as error:
            self._key_error = error
            raise

    def _name_cause_of(self, failure: Exception) -> None:
        """An external key's own error is only the cause, since the idempotency key may have paid."""
        if (error := self._key_error) and repr(error) in str(failure):
            failure.__cause__ = error
