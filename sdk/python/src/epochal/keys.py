"""Opens a key wherever the command keeps one. See `docs/operate/keys.md`."""

import os

from . import native
from .codec import BYTES, encode
from .messages import KeyMethod, Make, Method, path_of
from .request import SecretKey, SigningKey


def is_module_uri(location: str) -> bool:
    return location.lower().startswith("pkcs11:")


class ModuleKey:
    """A key pair in a hardware module. It logs in again if its session is lost. `open_key` makes one."""

    def __init__(self, uri: str, pin: str | None) -> None:
        self._key = native.make(Make.MODULE_KEY, encode((uri, pin), tuple[str, str | None]))
        self.public = native.call(self._key, Method.KEY, KeyMethod.PUBLIC)

    def sign(self, message: bytes) -> bytes:
        return native.call(self._key, Method.KEY, KeyMethod.SIGN, BYTES.write(message), may_block=True)


def open_key(location: str | os.PathLike[str], secret: str | None = None) -> SigningKey:
    """Opens a key file, which may be encrypted, or the key that a `pkcs11:` URI names in a hardware module.

    `secret` is the passphrase or the PIN. It defaults to the first line of `$EPOCHAL_PASSPHRASE_FILE`.
    """
    if isinstance(location, str) and is_module_uri(location):
        return ModuleKey(location, secret)
    return read_key_file(location, secret)


def read_key_file(path: str | os.PathLike[str], passphrase: str | None = None) -> SecretKey:
    """The same for a file. As by the command, one that is not encrypted is refused if others can read it."""
    key = native.make(Make.KEY_FILE, path_of(path), encode(passphrase, str | None))
    return SecretKey(native.call(key, Method.KEY, KeyMethod.SEED))
